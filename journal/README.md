# Journal

Each file records one design decision: the problem, every option with its numbers, and what failed. Figures are those of their day;
[docs/](../docs) describes the present product. [bugs/](bugs) has a short file on the cause of each bug. Every author, tester and reviewer that these files mention is a model.

## Consensus and membership

- [How voters change while decisions are in flight](reconfiguration.md)
- [Complaints before timeouts, and pulling what is claimed](view-change.md)
- [Ed25519 lists or BLS multisignatures](signature-schemes.md)
- [Versions of the ledger's rules](rule-versions.md)
- [Version 5 of the rules](rules-version-5.md)
- [The work of one block at the ledger's limits](work-of-one-block.md)
- [Recovering from a ledger time that is ahead](time-reset.md)
- [A lost disk is no answer](lost-disks.md)
- [State sync](state-sync.md)
- [Catch-up on slow links and among hostile members](catch-up-transfers.md)
- [Budgets that another member can spend](member-budgets.md)
- [Ten thousand members, most without a node](members-without-nodes.md)
- [Freezes and suspensions](freeze-and-suspend.md)
- [The queue, offsetting and payment versus payment](queue-and-offsetting.md)
- [One distance for the quorum that votes](quorum-distance.md)
- [The order of leaders](leader-order.md)
- [Detecting a silent leader or carrier](silent-leaders.md)
- [The longest waits, and why some miss their targets](longest-waits.md)
- [When a commit vote leaves](commit-votes.md)
- [A replay that outruns the load](catch-up-under-load.md)
- [Recovery after outages](recovery-after-outages.md)
- [The replica as components](replica-components.md)

## Data path and speed

- [Baseline](baseline.md)
- [The cost of the fixes in 0.6.0](cost-of-0.6.0-fixes.md)
- [Vote routing, pacing and the path of a block](routing.md)
- [Lanes: payload leaves the leader](lanes.md)
- [Flow control](flow-control.md)
- [Large clusters, local networks and catch-up after the change to lanes](without-lanes.md)
- [The peer network and the node's loop](peer-network.md)
- [Execution and storage for each batch](ordering-thread.md)
- [Ed25519 verification with tables](ed25519-tables.md)
- [The processor time of a single payment](cost-of-a-payment.md)
- [The highest rate on one machine](throughput.md)
- [31 to 1,000 voters on separate machines](scale.md)
- [Where the time goes on 31 machines](where-time-goes.md)
- [The speed of three releases side by side](speed-of-releases.md)
- [The node's stages](node-stages.md)
- [Execution as jobs, and the cost of each batch](execution-jobs.md)
- [Windows that follow the load](windows-follow-load.md)
- [Lanes that outlast an epoch](lanes-across-epochs.md)
- [Owners and carriers that stall or withhold](stalling-owners.md)
- [Large batches spread along a tree](large-batch-trees.md)
- [Trees are deleted, and the relays repaired](relays-option-c.md)
- [Without lanes, large consecutive blocks on busy processors](busy-processors.md)
- [Hubs and trees, which were built and deleted](hubs-and-trees.md)
- [Repairing those trees: swaps, a fallback and a new block](tree-repairs.md)
- [Lanes with those trees: the number of hubs, the block interval, and what leaves lacked](tree-lanes.md)
- [Measurements](measurements.md), and [the figures of earlier releases](earlier-figures.md)

## Storage

- [The write-ahead log](write-ahead-log.md)
- [History and the duplicate table on disk](history-storage.md)
- [The UETR table](uetr-table.md)
- [The duplicate table at a million transfers a second](table-at-scale.md)
- [Repairing the history from peers that are damaged too](history-repair.md)
- [Incremental backups](incremental-backups.md)

## Payments and the gateway

- [When the gateway signs a payment](gateway-payments.md)
- [The gateway's journal](gateway-journal.md)
- [Running a gateway: priorities, failover, backups and speed](gateway-operations.md)
- [One table for repeated payments](repeated-payments.md)
- [Every day is the bank's business day](business-days.md)
- [Reading payment files](payment-files.md)
- [No instruction in a payment file is ignored](payment-instructions.md)
- [Cancellations in the ledger's state](cancellations.md)
- [The store of the gateway's journal](gateway-store.md)
- [A gateway under a lasting load](gateway-endurance.md)
- [Signing without a fresh read](gateway-reads.md)
- [Waiting transfers in the gateway and the clients](queue-at-the-gateway.md)
- [What stops a payment](payment-identity.md)
- [Delivered messages](delivered-messages.md)
- [Reading one bank's entries without the others, which is reverted](entry-chains.md)
- [Returns](payment-returns.md)
- [Proofs of a balance](balance-proofs.md)

## Clients

- [The client API beside the replica](client-api.md)
- [The verifying client](client.md)
- [Large downloads](large-downloads.md)
- [A bank whose own node is slow](slow-entry-node.md)
- [What one client can take of a node](client-limits.md)
- [The Python client](python-client.md)
- [An index of the history](history-index.md)
- [Input validation in the formats](input-validation.md)

## Operation

- [Keys in an HSM](hsm.md)
- [Reloading tokens and certificates](credential-reload.md)
- [Failing over a node](second-site.md)
- [Telling whether the ledger can commit](console-health.md)

## Testing

- [The lab: load generator, history checker and drills](lab.md)
- [Limited links in the lab, and clients under overload](limited-links.md)
- [Bugs found by the simulator](simulation-bugs.md)
- [Links and processors in the simulator](simulated-capacity.md)
- [A cost for each packet in the simulator](simulated-packets.md)
- [A search for strategies of faulty members](adversary-search.md)
- [Model checking the production signer](model-checking.md)
- [Testing that no payment is doubled or misreported](payment-tests.md)
- [Testing that a withdrawn or cancelled payment stays unpaid](stopped-payment-tests.md)
- [A check of recorded histories in the project](promise-check.md)
- [Independent check](independent-check.md)
- [Why the checks missed a stall, a fork and twelve other faults](missed-faults.md)
- [A model's review of changed fault tests](review-of-restored-tests.md)
- [The tests that 0.5.0 loosened](loosened-tests.md)
- [Two model reviews of the tests of 0.6.0](review-of-0.6.0-tests.md)
- [The search for intermittent tests](intermittent-tests.md)
- [Leads that nobody has reproduced or ruled out](open-leads.md)
