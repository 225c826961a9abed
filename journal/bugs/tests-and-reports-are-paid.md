# Test messages and reports that quote a payment moved money

**Found by** model testers. A pacs.009 with `BizSvc` `TEST` settled. So did the pacs.008 that an Alliance Access transmission report quotes, whether the report was positive or negative.

**Cause.** The reader refuses an unknown element inside a message, but took the envelope and every service name to be descriptive without reading them.

| Option | Result |
|---|---|
| Refuse `TEST` and `TransmissionReport` | Leaves five other kinds of Alliance report, SOAP faults, and every hub's own acknowledgement |
| Accept only listed envelopes, and let a bank declare its own | Chosen. An unknown envelope costs one refusal that names it, and one line of configuration. |
| Accept only listed service names too | Each market and each yearly release has its own (`swift.cbprplus.02`), so live traffic would stop at every change. Words that mark a test are refused instead. A test service with an unlisted name is still paid. |

**Elsewhere.** The same review found these, which are now refused: SWIFTNet pilot services, test words in `MktPrctc`, `ClrSys`, `SvcLvl` and `LclInstrm`, a header that names
another message type, an advice, a translated `/REJT/`, an Alliance copy or delivered message, and an unknown attribute.

**Gaps of the first version.** A model tester had four more files paid. The walk skipped `AppHdr` as a part with its own table, so a `Document` in its descriptive `Rltd` passed. `Document` was a wrapper
in any namespace, so Swift's xsys.011 was one. And attributes in a namespace were skipped for the sake of `xsi:schemaLocation`, which let `hub:mode="TEST"` and `xsi:type="TransmissionReport"` through.
Now no part may enclose another, a wrapper's namespace may name no other message type, and attributes are compared by local name. An envelope's `xsi:type` is declared by its value, since declaring `type` would accept every report.

**Left as it was.** `FedwireFundsOutgoing` wraps a delivered message, but public samples use it, and a delivered message names another debtor. A test BIC in
`AppHdr/Fr` marks nothing, since a local cluster's members have such BICs. `Purp` describes the customer's payment, and a live payment can be a test of an account.

**Retries.** Each refusal carries the batch, so a file that an earlier release has paid still gets its receipt.

**Without a root.** An `AppHdr` followed by its `Document` was refused with the XML library's "unknown token". The reader now encloses such a sequence in an envelope, to which the same rules apply.

**Tests.** `crates/iso20022/tests/files/envelopes.rs`. Sixteen public sample files parse as they did in 0.4.0.
