//! The checks that only a new payment must pass: the limits of a delivered file, the options for the queue, a
//! reading that is no guess, and the original of a return.

use std::{collections::HashSet, sync::Arc, time::Duration};

use anyhow::{Context, Result, bail};
use meridel_client::{check_deliverable, check_delivered_encoding};
use meridel_iso20022::{Reason, Rejection, StatusReport};
use meridel_types::{BankId, MemberRecord, Transfer, Uetr};

use crate::{
    cancellation::RecordSender,
    driver::{Driver, PendingCopyError},
    journal::Verdict,
    message::Message,
    result::{PaymentResult, Refusal},
};

const MEMBER_READ_TIMEOUT: Duration = Duration::from_secs(5);

/// Refuses a creditor that is no member but an alias. The ledger would reject it, which uses up the batch id.
fn refuse_alias(transfers: &[Transfer], members: &[MemberRecord]) -> Result<(), Rejection> {
    let mut creditors = HashSet::<_>::from_iter(transfers.iter().map(|transfer| transfer.creditor));
    members.iter().for_each(|record| _ = creditors.remove(&record.member.bank));
    if creditors.is_empty() {
        return Ok(());
    }
    for MemberRecord { member, .. } in members {
        let mut aliases = member.aliases.iter().filter_map(|alias| BankId::normalize(alias).ok());
        if let Some(alias) = aliases.find(|alias| creditors.contains(alias)) {
            return Err(Reason::UnknownCreditor.with(format!(
                "creditor {alias} is an alias of {}; JSON needs the member's own BIC",
                member.bank
            )));
        }
    }
    Ok(())
}

impl Driver {
    fn may_name_alias(&self, transfers: &[Transfer]) -> bool {
        transfers.iter().any(|transfer| !self.genesis_directory.is_member(transfer.creditor))
            && refuse_alias(transfers, &self.client.get_verifier().get_member_list().members).is_err()
    }

    /// Returns the answer to `message`, or `None` if it goes on to the journal. `file_length` is that of its
    /// bytes, and `check_return` calls [`meridel_index::HistoryIndex::check_return`].
    pub async fn screen_message<F: Future<Output = Result<Result<(), Rejection>>>>(
        &self,
        message: &Message,
        file_length: usize,
        check_return: impl FnOnce(Uetr, Transfer) -> F,
        sender: &impl RecordSender,
    ) -> Result<Option<(PaymentResult, StatusReport)>> {
        let (payment, transfers) = (&message.payment, &message.payment.batch.transfers);
        let mut check = match payment.delivery {
            Some(_) => check_deliverable(transfers.iter().map(|transfer| transfer.creditor), file_length),
            None => Ok(()),
        };
        if check.is_ok() && payment.batch.can_wait() {
            check = Box::pin(self.check_queueing(&payment.batch)).await?;
        }
        let reading_check = message.refusal_if_new.clone().map_or_else(
            || check_delivered_encoding(payment.delivery.is_some() && message.needs_encoding_option),
            Err,
        );
        let returned_uetr = payment.original.transactions.first().and_then(|first| first.returned_uetr);
        let may_name_alias = message.has_literal_creditors && self.may_name_alias(transfers);
        // A retry goes on to the journal, also in an outage, and can end a suspension there.
        if check.is_ok()
            && (reading_check.is_err() || may_name_alias || returned_uetr.is_some())
            && !self
                .journal
                .has_copy(self.journal.assign_batch_id(payment.clone()).await?.compute_identity())
                .await?
        {
            check = reading_check;
            if check.is_ok() && may_name_alias {
                // The alias may have become the BIC of a new member.
                let members = Box::pin(self.client.with_timeout(MEMBER_READ_TIMEOUT).get_members()).await;
                check = refuse_alias(transfers, &members.context("cannot read the members")?);
            }
            if let (Ok(()), Some(original_uetr)) = (&check, returned_uetr) {
                check = check_return(original_uetr, transfers[0].clone())
                    .await
                    .context("cannot search the history for the original of the return")?;
            }
        }
        match check {
            Ok(()) => Ok(None),
            // Boxed, to keep the future of the usual call small.
            Err(rejection) => Box::pin(self.refuse_new_payment(message, rejection, sender)).await.map(Some),
        }
    }

    /// Returns the answer to a valid message that must not become a new payment, for the cause `rejection`.
    /// A retry gets the answer of its first copy.
    async fn refuse_new_payment(
        &self,
        message: &Message,
        rejection: Rejection,
        sender: &impl RecordSender,
    ) -> Result<(PaymentResult, StatusReport)> {
        sender.check_authority().await?;
        let ledger = self.scan_history().await?.0.ledger;
        let time_ms = Some(ledger.time_ms);
        let payment = Arc::new(self.identify_payment(message, time_ms).await?.0);
        self.record_refusal(&payment, false, ledger.time_ms, sender).await?;
        if self.journal.has_open_copy(payment.compute_identity(), time_ms).await? {
            bail!(PendingCopyError { original: self.describe_payment(&payment), rejection });
        }
        let entries = self.journal.search_date_window(&payment, ledger).await?;
        let mut result =
            match self.journal.find_earlier_use(payment.compute_identity(), time_ms, entries).await? {
                Some(Verdict::Retry { position }) => {
                    PaymentResult::Ordered(self.client.get_committed_receipt(position).await?.into())
                }
                Some(Verdict::Refuse(known)) => PaymentResult::Refused(known.add_cause(&rejection)),
                _ => PaymentResult::Refused(Refusal::from_rejection(rejection)),
            };
        let report = self.build_report(&payment, &mut result).await?;
        Ok((result, report))
    }
}
