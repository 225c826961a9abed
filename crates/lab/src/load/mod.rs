//! Open-loop load: what to send, when to send it, and what came back.

mod call_queue;
mod caller;
mod driver;
mod gateway;
mod halt;
mod latency;
mod lookahead;
mod message;
mod operation;
mod recorder;
mod signer;
mod statistics;
mod workload;

pub use self::{
    call_queue::*, caller::*, driver::*, gateway::*, halt::*, latency::*, lookahead::*, message::*,
    operation::*, recorder::*, signer::*, statistics::*, workload::*,
};
