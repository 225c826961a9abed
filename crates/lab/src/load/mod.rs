//! Open-loop load: what to send, when to send it, and what came back.

mod caller;
mod driver;
mod halt;
mod latency;
mod lookahead;
mod operation;
mod recorder;
mod signer;
mod statistics;
mod workload;

pub use self::{
    caller::*, driver::*, halt::*, latency::*, lookahead::*, operation::*, recorder::*, signer::*,
    statistics::*, workload::*,
};
