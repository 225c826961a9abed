//! The transfer that pays a credit back. See docs/payment-files.md#returns.

use uuid::Uuid;

use crate::{BankId, Currency, Transfer, Uetr};

const REFERENCE_PREFIX: &str = "RTN/";

impl Uetr {
    /// Returns the UETR with which the credit `self` is returned to `creditor`. It settles only once.
    pub fn derive_return(self, creditor: BankId) -> Self {
        Self(Uuid::new_v5(&Uuid::from_bytes(self.0), format!("return/{creditor}").as_bytes()).into_bytes())
    }

    pub fn format_return_reference(self) -> String {
        format!("{REFERENCE_PREFIX}{self}")
    }
}

/// Returns the UETR of the credit that a transfer with these fields claims to return. No voter checks that claim.
pub fn find_returned_uetr(creditor: BankId, reference: Option<&str>, uetr: Option<Uetr>) -> Option<Uetr> {
    let original: Uetr = reference?.strip_prefix(REFERENCE_PREFIX)?.parse().ok()?;
    (uetr? == original.derive_return(creditor)).then_some(original)
}

impl Transfer {
    pub fn from_return(original_uetr: Uetr, creditor: BankId, currency: Currency, amount: u64) -> Self {
        let (reference, uetr) =
            (original_uetr.format_return_reference(), original_uetr.derive_return(creditor));
        Self { creditor, currency, amount, reference: Some(reference), uetr: Some(uetr) }
    }

    pub fn find_returned_uetr(&self) -> Option<Uetr> {
        find_returned_uetr(self.creditor, self.reference.as_deref(), self.uetr)
    }
}
