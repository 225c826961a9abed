//! The processor time that packets take outside the node, in the kernel and in an encrypted tunnel.

/// One write of up to this many bytes is one packet, as with segmentation offload.
pub(crate) const MAX_TUNNEL_PACKET_BYTES: u64 = 60_000;

/// What a packet costs its sender, and again its recipient.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PacketCost {
    pub packet_ns: u64,
    pub byte_ns: u64,
}

/// One core of a machine, which serves the packets of both directions in their order.
#[derive(Debug, Default)]
pub(crate) struct Tunnel {
    free_ns: u64,
}

impl PacketCost {
    /// Returns the cost of consecutive bytes of one stream. Only the first bytes of a packet pay `packet_ns`.
    pub(crate) fn compute_cost_ns(&self, packet_count: u64, byte_count: u64) -> u64 {
        packet_count * self.packet_ns + byte_count * self.byte_ns
    }
}

impl Tunnel {
    /// Queues work of `cost_ns`, and returns when it ends.
    pub fn reserve_time(&mut self, now_us: u64, cost_ns: u64) -> u64 {
        self.free_ns = self.free_ns.max(now_us * 1_000) + cost_ns;
        self.free_ns / 1_000
    }
}
