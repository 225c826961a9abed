//! Why a file or a transfer is rejected, in terms of ISO 20022 status reason codes.

use serde::{Deserialize, Serialize};

use crate::{
    OriginalMessage, OriginalTransaction, PaymentFile,
    payment_file::{NOT_PROVIDED, check_batch_id},
};

/// The longest excerpt of a file that a message repeats.
const MAX_EXCERPT_CHARACTERS: usize = 40;

/// The stable cause of a rejection. Its JSON form is the snake_case name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Reason {
    Malformed,
    /// The file exceeds a limit on size, nesting or transfer count.
    TooLarge,
    InsufficientFunds,
    /// The `MsgId` or `batch_id` was used for other content.
    DuplicateMessage,
    /// The payment has settled in another transfer.
    DuplicateTransfer,
    /// Another transfer, in this message or a known one, has the UETR or is the same payment.
    RepeatedIdentifier,
    /// A known transfer has the transaction id, creditor and amount, and the reference or the value date.
    PossibleDuplicate,
    /// The bank withdrew the payment before it was sent.
    Withdrawn,
    UnknownDebtor,
    UnknownCreditor,
    UnsupportedCurrency,
    InvalidCurrency,
    TooManyDecimals,
    ZeroAmount,
    AmountTooLarge,
    /// The amount has two readings, or a spreadsheet rounded it.
    AmbiguousAmount,
    WrongCount,
    WrongSum,
    UnknownAccount,
    DebtorFrozen,
    MemberSuspended,
    Expired,
    /// The value date or the earliest settlement time has not come.
    FutureSettlementDate,
    /// The value date has ended.
    PastSettlementDate,
    /// No time satisfies all the dates and times in the file.
    InconsistentTimes,
    /// The file is too large to be delivered, or has several creditors.
    Undeliverable,
    /// The history has no recent credit that the return can pay back.
    OriginalNotFound,
    AmountExceedsOriginal,
    /// The transfer would have to wait, which the limits of the queue do not allow.
    QueueFull,
    /// The bank's payment key was replaced while the transfer waited.
    KeyReplaced,
    /// The message of the rejection states the cause.
    Other,
}

impl Reason {
    /// Returns the code from ExternalStatusReason1Code.
    pub fn get_iso_code(self) -> &'static str {
        match self {
            Self::Malformed | Self::TooLarge => "FF01",
            Self::InsufficientFunds | Self::QueueFull => "AM04",
            Self::DuplicateMessage => "DU01",
            Self::DuplicateTransfer => "AM05",
            Self::RepeatedIdentifier | Self::PossibleDuplicate => "DU03",
            Self::Withdrawn | Self::KeyReplaced => "DS02",
            Self::UnknownDebtor => "DNOR",
            Self::UnknownCreditor => "CNOR",
            Self::UnsupportedCurrency => "AM03",
            Self::InvalidCurrency => "AM11",
            Self::TooManyDecimals => "CH20",
            Self::ZeroAmount => "AM01",
            Self::AmountTooLarge => "AM02",
            Self::AmbiguousAmount => "AM12",
            Self::WrongCount => "AM18",
            Self::WrongSum => "AM10",
            Self::UnknownAccount => "AC01",
            Self::DebtorFrozen | Self::MemberSuspended => "AC06",
            Self::OriginalNotFound => "AG09",
            Self::AmountExceedsOriginal => "AM09",
            Self::Expired => "TM01",
            Self::InconsistentTimes => "DT01",
            Self::FutureSettlementDate => "DT04",
            Self::PastSettlementDate => "DT05",
            Self::Undeliverable | Self::Other => "NARR",
        }
    }

    pub fn with(self, message: impl Into<String>) -> Rejection {
        Rejection {
            reason: self,
            message: message.into(),
            original: None,
            file: None,
            depends_on_options: false,
        }
    }
}

/// The refusal of a whole file: nothing from it is submitted.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{message}")]
pub struct Rejection {
    pub reason: Reason,
    /// Names the row or transaction, and the cause.
    pub message: String,
    /// The identifiers for a pacs.002 answer, if the file was readable as far as its batch id.
    pub original: Option<Box<OriginalMessage>>,
    /// The batch, if only an instruction or a total beside it is refused. It must not be sent, but it may have
    /// settled before, without that instruction or under a version that ignored it.
    pub file: Option<Box<PaymentFile>>,
    /// Whether the same bytes may be valid with another `batch_id`, `date` or `atomic` from the caller.
    pub depends_on_options: bool,
}

impl Rejection {
    pub(crate) fn mark_option_dependent(self) -> Self {
        Self { depends_on_options: true, ..self }
    }

    /// Names the message, so that one whose id is known is not answered as if it were new.
    pub fn add_batch_id(mut self, batch_id: Option<&str>) -> Self {
        if let (None, Some(batch_id)) =
            (&self.original, batch_id.filter(|batch_id| check_batch_id(batch_id).is_ok()))
        {
            self.original = Some(Box::new(OriginalMessage::from_references(batch_id, std::iter::empty())));
        }
        self
    }

    /// Lists the readable `transactions` if one has an identifier, under which it may have been paid.
    pub fn add_transactions(mut self, transactions: Vec<OriginalTransaction>) -> Self {
        if transactions
            .iter()
            .any(|transaction| transaction.uetr.is_some() || transaction.transaction_id.is_some())
        {
            let build_unnamed =
                || Box::new(OriginalMessage::from_references(NOT_PROVIDED, std::iter::empty()));
            self.original.get_or_insert_with(build_unnamed).transactions = transactions;
        }
        self
    }

    pub(crate) fn add_location(mut self, location: impl std::fmt::Display) -> Self {
        self.message = format!("{location}: {}", self.message);
        self
    }
}

/// Quotes text from a file for a message: shortened, and with control characters escaped.
pub(crate) fn quote_excerpt(text: &str) -> String {
    match text.char_indices().nth(MAX_EXCERPT_CHARACTERS) {
        Some((end, _)) => format!("{:?}...", &text[..end]),
        None => format!("{text:?}"),
    }
}
