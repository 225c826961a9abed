//! The channel from the API to the node's loop.

use meridel_types::api::{Request, Response};
use tokio::sync::oneshot;

/// The capacity that the node should give its command channel.
pub const COMMAND_CAPACITY: usize = 1024;

#[derive(Debug)]
pub enum Command {
    /// `id` is never reused within a process.
    Call { id: u64, request: Request, reply: Reply },
    /// Nobody waits for the response any more. The call may have been answered already.
    Cancel { id: u64 },
}

/// Delivers the response to one call.
#[derive(Debug)]
pub struct Reply(oneshot::Sender<Response>);

impl Reply {
    /// Returns a reply, and the receiver of its response.
    pub fn create_channel() -> (Self, oneshot::Receiver<Response>) {
        let (sender, receiver) = oneshot::channel();
        (Self(sender), receiver)
    }

    /// Never blocks. A response that nobody waits for is dropped.
    pub fn send(self, response: Response) {
        let _ = self.0.send(response);
    }
}
