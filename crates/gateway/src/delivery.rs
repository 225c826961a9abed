//! Encrypts the file of a payment each time that it is signed, so that it follows the creditor's access key.

use anyhow::{Context, Result};
use meridel_client::seal_message;
use meridel_types::SealedMessage;

use crate::{driver::Driver, journal::Attempt, message::Delivery};

impl Driver {
    pub(crate) async fn seal_delivery(&self, attempt: &Attempt) -> Result<Option<SealedMessage>> {
        let request;
        let file = match &attempt.payment.delivery {
            None => return Ok(None),
            Some(Delivery::File(file)) => &file[..],
            Some(Delivery::StoredRequest { .. }) => {
                let sequence = attempt.sequence.context("only the gateway stores requests")?;
                request =
                    self.journal.find_request(sequence).await?.context("the file to deliver is missing")?;
                &request.body[..]
            }
        };
        // The attempt's read has verified the epoch in force.
        let members = self.fetch_members(self.client.get_verifier().get_newest_epoch()).await?;
        Ok(seal_message(&attempt.payment.batch, file, &members)?)
    }
}
