// The members, and the history of the selected one.

import { createButton, createElement, createNote, formatBytes, formatName, formatNumber, formatTime, getElement, setChildren } from "./dom.js";
import { createEntryList } from "./entries.js";
import { history, listDecisions } from "./history.js";

/** Returns the tone and the lines of a member: its role and its node's state, then any exclusion's cause and time. */
function describeMember({ bank, is_voter, state, round_trip_us }, status) {
  const isExcluded = status.excluded.includes(bank);
  const refusal = status.halt?.refusals.find((refusal) => refusal.bank === bank);
  const isHealthy = state === (is_voter ? "voting" : "observing");
  const voterRole = bank === status.leader ? "leader" : "voter";
  const role = isExcluded ? "excluded" : refusal ? "exclusion refused" : is_voter ? voterRole : "observer";
  const details = [role];
  if (!isHealthy) details.push(state === "observing" ? "no voting key" : formatName(state));
  if (bank === status.bank) details.push("this node");
  else if (isHealthy && round_trip_us !== null) details.push(`${formatNumber(round_trip_us / 1000)} ms`);
  const lines = [details.join(" · ")];
  const decision = refusal
    ? history.decisions.get(refusal.position)
    : isExcluded && listDecisions(bank).find(({ excluded }) => excluded.includes(bank));
  if (decision) lines.push(decision.cause, `${formatTime(decision.timeMs).slice(0, -3)} UTC`);
  const healthyTone = { leader: "accent", voter: "good", observer: "neutral" }[role];
  return { tone: isExcluded || refusal ? "danger" : isHealthy ? healthyTone : "warning", lines };
}

function describeHistory(bank, status) {
  const allowance = status.allowances.find((allowance) => allowance.bank === bank);
  const decisions = listDecisions(bank);
  const incompleteNote = history.error ? `The history is incomplete: ${history.error.message}.` : "Loading the history.";
  return [
    createElement("h3", "", `History of ${bank}`),
    allowance ? createNote(`Allowance: ${formatBytes(allowance.used_bytes)} of ${formatBytes(allowance.daily_bytes)} used today.`) : "",
    decisions.length ? createEntryList(decisions) : "",
    history.isComplete ? "" : createNote(incompleteNote),
    history.isComplete && !decisions.length ? createNote("No recent proof or motion concerns this member.") : "",
  ];
}

export function renderMembers(status, selectedBank) {
  const members = [status, ...status.peers].sort((left, right) => left.bank.localeCompare(right.bank));
  const items = members.map((member) => {
    const { tone, lines } = describeMember(member, status);
    const spans = lines.map((line) => createElement("span", "", line));
    return createElement("li", tone, createButton("show-member", member.bank, createElement("b", "", member.bank), ...spans));
  });
  setChildren("members", ...items);
  getElement("member-history").hidden = !selectedBank;
  if (selectedBank) setChildren("member-history", ...describeHistory(selectedBank, status));
}
