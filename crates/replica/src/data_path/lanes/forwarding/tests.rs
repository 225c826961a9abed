use super::{tree::list_ancestors, *};
use crate::data_path::component_tests::support::{build_timing, get_bank};

const OWNER: usize = 0;

fn build_content(length: usize) -> Arc<Content> {
    Arc::new(Content::from_bytes((0..length).map(|index| (index % 251) as u8).collect()))
}

fn list_banks(count: usize) -> Vec<BankId> {
    (0..count).map(get_bank).collect()
}

/// One of 31 voters, which downloads `content` at the greatest depth of its tree.
struct Leaf {
    forwarding: Forwarding,
    content: Arc<Content>,
    own_bank: BankId,
    ancestors: Vec<BankId>,
    owners: Vec<BankId>,
    disconnected: Vec<BankId>,
}

impl Leaf {
    fn new() -> Self {
        let (content, voters) = (build_content(1 << 20), list_banks(31));
        let paths = voters[1..]
            .iter()
            .map(|bank| (*bank, list_ancestors(content.get_id(), &voters, voters[OWNER], *bank)));
        let (own_bank, ancestors) = paths.max_by_key(|(_, ancestors)| ancestors.len()).unwrap();
        let (forwarding, owners) = (Forwarding::default(), vec![voters[OWNER]]);
        Self { forwarding, content, own_bank, ancestors, owners, disconnected: Vec::new() }
    }

    /// Returns the source and the offset of each request that restarts a download.
    fn poll_restarts(&mut self, now_us: u64) -> Vec<(BankId, u32)> {
        let id = self.content.get_id();
        let demands =
            self.owners.iter().map(|&owner| Demand { id, owner, min_bytes_per_s: 819_200 }).collect();
        let other_voters = Vec::from_iter(list_banks(31).into_iter().filter(|bank| *bank != self.own_bank));
        let is_connected = |bank| !self.disconnected.contains(&bank);
        let sources =
            Sources { own_bank: self.own_bank, other_voters: &other_voters, is_connected: &is_connected };
        let (messages, _) = self.forwarding.poll_messages(demands, &sources, &build_timing(now_us));
        let find_restart = |(source, message)| match message {
            Message::ChunkRequest(ChunkRequest { offset, is_restart: true, .. }) if offset < id.length => {
                Some((source, offset))
            }
            _ => None,
        };
        messages.into_iter().filter_map(find_restart).collect()
    }

    fn receive_chunks(&mut self, sender: BankId, byte_count: usize, now_us: u64) {
        let offset = self.forwarding.get_bytes(&self.content.get_id()).len() as u32;
        let chunks = self.content.build_chunks(offset, byte_count).unwrap();
        assert_eq!(self.forwarding.handle_chunks(sender, &chunks, now_us), Ok(byte_count));
    }
}

#[test]
fn only_chunks_that_match_the_id_continue_a_content() {
    let whole = build_content(3 * CHUNK_BYTES + 5);
    type Edit = fn(&mut Chunks);
    // After the first chunk: the first index and the number of the next ones, a change of them, and the result.
    let cases: [(usize, usize, Edit, _); 10] = [
        (1, 1, |_| {}, Ok(CHUNK_BYTES)),
        (1, 3, |_| {}, Ok(2 * CHUNK_BYTES + 5)),
        (0, 2, |_| {}, Ok(CHUNK_BYTES)),
        (0, 1, |_| {}, Ok(0)),
        (2, 1, |_| {}, Ok(0)),
        (1, 2, |chunks| chunks.bytes[CHUNK_BYTES] ^= 1, Err(ForgedChunks)),
        (1, 1, |chunks| chunks.next_hash.0[0] ^= 1, Err(ForgedChunks)),
        (1, 1, |chunks| chunks.bytes.truncate(7), Err(ForgedChunks)),
        (1, 3, |chunks| chunks.bytes.push(0), Err(ForgedChunks)),
        (1, 1, |chunks| chunks.offset = u32::MAX, Err(ForgedChunks)),
    ];
    for (case_index, (index, count, edit, expected)) in cases.into_iter().enumerate() {
        let mut content = Content::from_id(whole.get_id());
        content.append_chunks(&whole.build_chunks(0, 0).unwrap()).unwrap();
        let mut chunks = whole.build_chunks((index * CHUNK_BYTES) as u32, count * CHUNK_BYTES).unwrap();
        edit(&mut chunks);
        assert_eq!(content.append_chunks(&chunks), expected, "case {case_index}");
        let held_bytes = CHUNK_BYTES + expected.unwrap_or(0);
        assert_eq!(content.get_bytes(), &whole.get_bytes()[..held_bytes], "case {case_index}");
        assert_eq!(
            content.build_chunks(0, usize::MAX),
            whole.build_chunks(0, held_bytes.next_multiple_of(CHUNK_BYTES))
        );
    }
}

#[test]
fn the_fan_out_and_the_depth_follow_the_size() {
    // The voters, the length, and the expected greatest fan-out and number of ancestors.
    for (voter_count, length, expected) in [
        (4, 2 << 20, (2, 1)),
        (4, 70_000, (3, 0)),
        (31, 2 << 20, (2, 3)),
        (31, 300_000, (3, 2)),
        (40, 70_000, (6, 1)),
    ] {
        let (voters, id) = (list_banks(voter_count), ContentId { length, ..build_content(1).get_id() });
        let paths =
            Vec::from_iter(voters[1..].iter().map(|bank| list_ancestors(id, &voters, voters[OWNER], *bank)));
        let fan_out = paths.iter().map(|path| paths.iter().filter(|other| *other == path).count()).max();
        assert_eq!(
            (fan_out.unwrap(), paths.iter().map(Vec::len).max().unwrap()),
            expected,
            "{voter_count} {length}"
        );
    }
}

#[test]
fn the_trees_of_different_owners_form_no_cycle() {
    let (voters, id) = (list_banks(13), ContentId { length: 2 << 20, ..build_content(1).get_id() });
    let list_parents = |bank| {
        let owners = voters.iter().filter(move |owner| **owner != bank);
        Vec::from_iter(owners.filter_map(|owner| list_ancestors(id, &voters, *owner, bank).pop()))
    };
    let mut waiting = voters.clone();
    while let Some(index) =
        waiting.iter().position(|bank| !list_parents(*bank).iter().any(|parent| waiting.contains(parent)))
    {
        waiting.remove(index);
    }
    assert_eq!(waiting, []);
}

#[test]
fn silent_sources_are_replaced_from_the_parent_up_to_the_owners() {
    let mut leaf = Leaf::new();
    leaf.owners.push(get_bank(40));
    let restarts = (0..250).flat_map(|step| {
        leaf.poll_restarts(step * 10_000).into_iter().map(move |(source, _)| (10 * step, source))
    });
    let restarts = Vec::from_iter(restarts);
    let ([top, middle, parent], [first, second]) =
        (leaf.ancestors.try_into().unwrap(), leaf.owners.try_into().unwrap());
    // Each hop from the owner allows 120 ms.
    assert_eq!(restarts[..3], [(0, parent), (360, middle), (600, top)]);
    let [(720, earlier), (1_220, later), (1_720, again), (2_220, _)] = restarts[3..] else {
        panic!("{restarts:?}")
    };
    assert!(earlier == again && [[first, second], [second, first]].contains(&[earlier, later]));
}

#[test]
fn a_source_is_kept_only_at_the_owners_rate() {
    // The chunks in each 20 ms, of which the rate needs 4, and whether the parent stays.
    for (chunk_count, is_kept) in [(4, true), (5, true), (2, false), (1, false)] {
        let mut leaf = Leaf::new();
        let (parent, mut restarts) = (leaf.ancestors[2], leaf.poll_restarts(0));
        for step in 1..=40 {
            leaf.receive_chunks(parent, chunk_count * CHUNK_BYTES, step * 20_000);
            restarts.extend(leaf.poll_restarts(step * 20_000));
        }
        assert_eq!(restarts.len() == 1, is_kept, "{chunk_count}: {restarts:?}");
        assert!(restarts[1..].iter().all(|(_, offset)| *offset > 0));
    }
}

#[test]
fn a_disconnected_or_forging_source_is_replaced_at_once() {
    for is_forging in [false, true] {
        let mut leaf = Leaf::new();
        let [top, middle, parent] = leaf.ancestors[..] else { panic!() };
        assert_eq!(leaf.poll_restarts(1_000_000), [(parent, 0)]);
        leaf.receive_chunks(parent, CHUNK_BYTES, 1_000_000);
        if is_forging {
            let chunks = Chunks { offset: CHUNK_BYTES as u32, ..leaf.content.build_chunks(0, 0).unwrap() };
            assert_eq!(leaf.forwarding.handle_chunks(parent, &chunks, 1_000_000), Err(ForgedChunks));
        } else {
            leaf.disconnected = vec![parent, middle];
            leaf.forwarding.reset_peer(parent);
        }
        assert_eq!(
            leaf.poll_restarts(1_000_000),
            [(if is_forging { middle } else { top }, CHUNK_BYTES as u32)]
        );
    }
}

#[test]
fn a_download_resumes_within_the_retention() {
    for (pause_us, expected_offset) in
        [(LARGE_BATCH_RETENTION_US - 1, CHUNK_BYTES as u32), (LARGE_BATCH_RETENTION_US, 0)]
    {
        let mut leaf = Leaf::new();
        leaf.poll_restarts(0);
        leaf.receive_chunks(leaf.ancestors[2], CHUNK_BYTES, 0);
        let owners = std::mem::take(&mut leaf.owners);
        assert_eq!(leaf.poll_restarts(pause_us), []);
        leaf.owners = owners;
        assert_eq!(leaf.poll_restarts(pause_us), [(leaf.ancestors[2], expected_offset)]);
    }
}

#[test]
fn unused_batches_are_limited_in_bytes() {
    let mut leaf = Leaf::new();
    let ids = Vec::from_iter((1..=20).map(|index| {
        let content = build_content((2 << 20) - index);
        leaf.forwarding.publish_content(&content, &build_timing(index as u64));
        content.get_id()
    }));
    leaf.poll_restarts(100);
    let is_held = Vec::from_iter(ids.iter().map(|id| !leaf.forwarding.get_bytes(id).is_empty()));
    assert_eq!(is_held, [[false; 4].as_slice(), &[true; 16]].concat());
}

fn build_restart(id: ContentId, offset: u32) -> ChunkRequest {
    ChunkRequest { id, offset, is_restart: true, sent_us: 0 }
}

/// Sends `content` for 2 s over a link of `bytes_per_ms` with a round trip of 30 ms, to a requester that answers each
/// message with `build_request`. Returns the bytes sent, and the longest queue in the second half.
fn run_upload(
    content: &Content,
    bytes_per_ms: u64,
    build_request: fn(ContentId, u32) -> ChunkRequest,
) -> (u64, u64) {
    let (mut uploads, requester, id) = (Uploads::default(), get_bank(1), content.get_id());
    let (mut sent_bytes, mut free_us, mut max_queue_us) = (0, 0, 0);
    let mut requests = std::collections::VecDeque::from([(0, build_restart(id, 0))]);
    for now_us in (0..2_000_000).step_by(500) {
        while let Some((_, request)) = requests.pop_front_if(|(due_us, _)| *due_us <= now_us) {
            uploads.handle_request(requester, &request, &build_timing(now_us));
        }
        for (_, chunks) in uploads.take_chunks(|_| Some(content), now_us) {
            sent_bytes += chunks.bytes.len() as u64;
            free_us = free_us.max(now_us) + 1_000 * chunks.bytes.len() as u64 / bytes_per_ms;
            max_queue_us = if now_us < 1_000_000 { 0 } else { max_queue_us.max(free_us - now_us) };
            let request = build_request(id, chunks.offset + chunks.bytes.len() as u32);
            requests.push_back((free_us + 30_000, ChunkRequest { sent_us: free_us + 15_000, ..request }));
        }
    }
    (sent_bytes, max_queue_us)
}

#[test]
fn an_upload_fills_a_link_and_keeps_its_queue_short() {
    let content = build_content(24 << 20);
    for bytes_per_ms in [500, 1_250, 12_500] {
        let (sent_bytes, queue_us) = run_upload(&content, bytes_per_ms, |id, offset| ChunkRequest {
            is_restart: false,
            ..build_restart(id, offset)
        });
        assert!(
            sent_bytes > 1_600 * bytes_per_ms && queue_us < 40_000,
            "{bytes_per_ms}: {sent_bytes} bytes, {queue_us} us"
        );
    }
}

#[test]
fn claimed_losses_gain_two_copies_and_a_low_rate() {
    let (sent_bytes, _) = run_upload(&build_content(100_000), 100_000, |id, _| build_restart(id, 0));
    assert!((200_000..280_000).contains(&sent_bytes), "{sent_bytes} bytes");
}

#[test]
fn extreme_requests_get_no_chunks() {
    let content = build_content(100_000);
    for (offset, is_restart) in
        [(1, true), (99_999, false), (100_000, true), (u32::MAX, true), (u32::MAX, false)]
    {
        let mut uploads = Uploads::default();
        uploads.handle_request(
            get_bank(1),
            &ChunkRequest { is_restart, ..build_restart(content.get_id(), offset) },
            &build_timing(0),
        );
        assert_eq!(uploads.take_chunks(|_| Some(&*content), 0), [], "{offset}");
    }
}
