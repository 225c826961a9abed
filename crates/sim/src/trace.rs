//! One readable line for each simulated event.

use meridel_replica::{ChunkRequest, LaneRange, LaneReference, LaneStatus, Message, Progress, Work};
use meridel_types::{
    Certificate, Hash, Header, Item, SignedBatch,
    api::{Request, Response},
};

/// Prints a line with the simulated time, if the cluster is traced.
macro_rules! trace {
    ($cluster:expr, $($message:tt)+) => {
        if $cluster.config.is_traced {
            println!("{:>10.3} ms  {}", $cluster.now_us as f64 / 1000.0, format_args!($($message)+));
        }
    };
}

pub(crate) use trace;

fn abbreviate(hash: Hash) -> String {
    hash.to_string()[..6].into()
}

fn describe_header(header: &Header) -> String {
    let Header { epoch, view, height, ledger, read_count, .. } = header;
    let (hash, parent) = (abbreviate(header.compute_hash()), abbreviate(header.parent_hash));
    let closing = if ledger.is_closing() { " closing" } else { "" };
    format!("e{epoch} v{view} h{height} {hash}<-{parent} size={} reads={read_count}{closing}", ledger.size)
}

fn describe_certificate(certificate: &Certificate) -> String {
    format!("{:?} {}", certificate.kind, describe_header(&certificate.header))
}

fn describe_progress(progress: &Progress) -> String {
    let Progress { epoch, view, highest_rank: highest, committed_rank: committed, ledger_size } = progress;
    format!(
        "e{epoch} v{view} highest={}.{} committed={}.{} size={ledger_size}",
        highest.view, highest.height, committed.view, committed.height
    )
}

fn describe_range(range: &LaneRange) -> String {
    format!("{}/{:?} {}+{}", range.lane.owner, range.lane.class, range.start, range.length)
}

fn describe_batch(batch: &SignedBatch) -> String {
    format!("batch {}/{}", batch.debtor, batch.batch_id)
}

fn describe_item(item: &Item) -> String {
    match item {
        Item::Batch(batch) => describe_batch(batch),
        Item::Proof(proof) => format!("proof {}", proof.offender),
        Item::Motion(signed) => format!("motion {:.60}", format!("{:?}", signed.motion.action)),
    }
}

fn describe_work(work: &Work) -> String {
    match work {
        Work::Item(item) => describe_item(item),
        Work::ReadMarker(marker) => format!("marker {}", abbreviate(*marker)),
    }
}

fn join<T>(values: impl IntoIterator<Item = T>, describe: impl Fn(T) -> String) -> String {
    format!("[{}]", values.into_iter().map(describe).collect::<Vec<_>>().join(", "))
}

pub fn describe_message(message: &Message) -> String {
    match message {
        Message::Proposal(proposal) => {
            let items = join(&proposal.payload.items, describe_item);
            format!("Proposal {} {items}", describe_header(&proposal.header))
        }
        Message::Vote(vote) => {
            let meridel_replica::VoteStatement { epoch, view, height, kind, block_hash } = vote.statement;
            format!("Vote {kind:?} e{epoch} v{view} h{height} {}", abbreviate(block_hash))
        }
        Message::Certificate(certificate) => format!("Certificate {}", describe_certificate(certificate)),
        Message::Relay(relay) => {
            format!("Relay to {:?} {}", relay.recipients, describe_message(&relay.message.to_message()))
        }
        Message::StagedProposal(staged) => {
            let proposal = Message::Proposal(staged.proposal.clone().into());
            format!("{} and {} staged batches", describe_message(&proposal), staged.batches.len())
        }
        Message::Staging(message) => match &**message {
            meridel_replica::StagingMessage::Response(batch) => {
                format!("Staging Response {}", batch.batch_id)
            }
            other => format!("Staging {:.200}", format!("{other:?}")),
        },
        Message::Timeout(timeout) => format!("{:?}", timeout.statement),
        Message::Forward { work, is_overdue } => {
            format!("Forward overdue={is_overdue} {}", join(work, describe_work))
        }
        Message::Flag(flag) => format!("Flag by {} against {}", flag.accuser, flag.accusation.accused),
        Message::Ping { progress, .. } => format!("Ping {}", describe_progress(progress)),
        Message::Pong { progress, .. } => format!("Pong {}", describe_progress(progress)),
        Message::SyncRequest(request) => {
            format!("SyncRequest {} {}", request.id, describe_progress(&request.progress))
        }
        Message::SyncResponse(response) => format!(
            "SyncResponse {} links={} snapshot={:?} pages={} blocks={} certificates={} timeout_certificate={:?} {}",
            response.id,
            response.links.len(),
            response.snapshot.as_ref().map(|snapshot| describe_certificate(&snapshot.certificate)),
            join(&response.pages, |page| format!("{}+{}", page.frontier.get_size(), page.entries.len())),
            join(&response.proposals, |proposal| describe_header(&proposal.header)),
            join(response.commit.iter().chain(&response.highest), |certificate| describe_certificate(
                certificate
            )),
            response.timeout_certificate.as_ref().map(|timeouts| timeouts.view),
            describe_progress(&response.progress),
        ),
        Message::EntryResponse(range) => {
            format!("EntryResponse {}+{} of {}", range.frontier.get_size(), range.entries.len(), range.size)
        }
        Message::RecoveryRequest { progress, .. } => {
            format!("RecoveryRequest {}", describe_progress(progress))
        }
        Message::RecoveryAnswer(answer) => format!("RecoveryAnswer {}", describe_progress(&answer.progress)),
        Message::Fragment(fragment) => format!("Fragment {} is_last={}", fragment.offset, fragment.is_last),
        Message::Cut(cut) => format!(
            "Cut {} credit={} {} {}",
            describe_header(&cut.proposal.header),
            cut.credit_bytes,
            join(&cut.ranges, describe_range),
            join(&cut.proposal.payload.items, describe_item)
        ),
        Message::CutPreview(preview) => {
            format!("CutPreview {} {}", preview.parent_height, join(&preview.ranges, describe_range))
        }
        Message::LaneData(data) => format!(
            "LaneData {:?} {}+{} prefix={:?}",
            data.class,
            data.start,
            data.bytes.len(),
            data.prefix_hash.map(abbreviate)
        ),
        Message::LaneReference(LaneReference { start, id, min_bytes_per_s, is_delayed, .. }) => {
            format!(
                "LaneReference {start}+{} {} {min_bytes_per_s} B/s is_delayed={is_delayed}",
                id.length,
                abbreviate(id.hash)
            )
        }
        Message::ChunkRequest(ChunkRequest { id, offset, is_restart, .. }) => {
            format!("ChunkRequest {} {offset} is_restart={is_restart}", abbreviate(id.hash))
        }
        Message::Chunks(chunks) => {
            format!("Chunks {} {}+{}", abbreviate(chunks.id.hash), chunks.offset, chunks.bytes.len())
        }
        Message::Status(status) => {
            let describe_lane = |lane: &LaneStatus| {
                format!(
                    "floor={} received={} resolved={} grant={} saturated={}",
                    lane.floor, lane.received_end, lane.resolved_end, lane.handoff_bytes, lane.is_saturated
                )
            };
            format!(
                "Status queue_us={} {}",
                status.queue_us,
                join(status.lanes.iter().flatten(), describe_lane)
            )
        }
        Message::Acknowledgments(acknowledgments) => {
            format!("Acknowledgments {}", join(&acknowledgments.ranges, describe_range))
        }
        Message::Handoff { batches, .. } => format!("Handoff {}", join(batches, describe_batch)),
        Message::PullRequest(request) => format!(
            "PullRequest h{} {} {}",
            request.height,
            abbreviate(request.hash),
            join(&request.ranges, describe_range)
        ),
        Message::PullResponse(response) => format!(
            "PullResponse h{} {} {}",
            response.height,
            abbreviate(response.hash),
            join(&response.ranges, |(range, _)| describe_range(range))
        ),
        Message::JobLatency { .. } => format!("{message:?}"),
        Message::LinkProbe(_) => format!("LinkProbe of {} bytes", message.compute_encoded_length()),
        Message::Aggregate(_)
        | Message::Complaint { .. }
        | Message::TimeoutCertificate(_)
        | Message::HandoverRequest { .. }
        | Message::HandoverGrant { .. }
        | Message::LeaderReport { .. }
        | Message::EntryRequest(_)
        | Message::RepairRequest(_)
        | Message::RepairResponse { .. }
        | Message::Site(_)
        | Message::LeaderStatement(_)
        | Message::HealthReport { .. } => format!("{:.200}", format!("{message:?}")),
    }
}

pub fn describe_request(request: &Request) -> String {
    match request {
        Request::Submit(item) => format!("Submit {}", describe_item(item)),
        request => format!("{:.100}", format!("{request:?}")),
    }
}

pub fn describe_response(response: &Response) -> String {
    match response {
        Response::Receipt(receipt) => {
            let item = receipt.entry.to_item().map_or("Resolution".into(), |item| describe_item(&item));
            format!("Receipt {} {item}", receipt.position)
        }
        Response::Read(proof) => format!("Read {}", describe_certificate(&proof.certificate)),
        response => format!("{:.200}", format!("{response:?}")),
    }
}
