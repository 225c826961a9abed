// The flags that this node has judged.

import { parseMetric } from "./api.js";
import { createBadge, createNote, createTable, formatName, formatNumber, formatTime, setChildren, setText, splitVariant } from "./dom.js";

const sum = (values) => values.reduce((total, value) => total + value, 0);

function createFlagRow({ time_ms, source, accusation, verdict }) {
  const [, reason] = splitVariant(verdict);
  return [
    formatTime(time_ms).slice(5),
    accusation.accused,
    splitVariant(source)[0] === "peer" ? source.peer : splitVariant(source)[0],
    reason ? createBadge("neutral", `dismissed: ${formatName(reason)}`) : createBadge("danger", "proven"),
  ];
}

/** `flags` is null without the operator token. The totals come from the metrics. */
export function renderFlags(flags, metrics) {
  const provenCount = sum(parseMetric(metrics, "meridel_flags_proven_total").map(({ value }) => value));
  const dismissed = parseMetric(metrics, "meridel_flags_dismissed_total").sort((a, b) => a.reason.localeCompare(b.reason));
  const dismissedCount = sum(dismissed.map(({ value }) => value));
  setText("flag-totals", `${formatNumber(provenCount)} proven · ${formatNumber(dismissedCount)} dismissed`);
  if (provenCount + dismissedCount === 0) return setChildren("flags", createNote("No flag since this node started."));
  if (!flags) {
    const rows = dismissed.map(({ reason, value }) => [formatName(reason), formatNumber(value)]);
    const table = rows.length ? createTable(["Dismissal reason", "Flags"], rows) : "";
    return setChildren("flags", createNote("Sign in with the operator token to see each flag."), table);
  }
  const sortRecords = (records) => records.toSorted((a, b) => b.time_ms - a.time_ms);
  const rows = [...sortRecords(flags.proven), ...sortRecords(flags.dismissed)].map(createFlagRow);
  const notes = Object.entries({ proven: flags.proven_count, dismissed: sum(Object.values(flags.dismissed_counts)) })
    .filter(([verdict, count]) => count > flags[verdict].length)
    .map(([verdict, count]) => createNote(`The node keeps the newest ${flags[verdict].length} of ${formatNumber(count)} ${verdict} flags.`));
  setChildren("flags", ...notes, createTable(["Time (UTC)", "Accused", "Raised by", "Verdict"], rows));
}
