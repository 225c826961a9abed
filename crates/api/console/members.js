// The members, and the history of the selected one.

import { createButton, createElement, createNote, formatBytes, formatName, formatNumber, formatTime, getElement, setChildren } from "./dom.js";
import { createEntryList } from "./entries.js";

/** Returns the tone and the lines of a member: its role and its node's state, then any exclusion's cause and time. */
function describeMember({ bank, is_voter, state, round_trip_us }, { status, unavailable_voters, restricted_members, waiting_counts }, history) {
  const isExcluded = status.excluded.includes(bank);
  const refusal = status.halt?.refusals.find((refusal) => refusal.bank === bank);
  const isHealthy = state === (is_voter ? "voting" : "observing");
  const voterRole = bank === status.leader ? "leader" : "voter";
  const role = isExcluded ? "excluded" : refusal ? "exclusion refused" : is_voter ? voterRole : "observer";
  const details = [role];
  if (!isHealthy) details.push(unavailable_voters[bank] ?? formatName(state));
  if (bank === status.bank) details.push("this node");
  else if (isHealthy && round_trip_us !== null) details.push(`${formatNumber(round_trip_us / 1000)} ms`);
  const lines = [details.join(" · ")];
  const controls = restricted_members[bank];
  if (controls && controls.freeze_position !== null) lines.push(`frozen at position ${controls.freeze_position}`);
  if (controls?.is_suspended) lines.push("suspended");
  if (waiting_counts[bank]) lines.push(`${formatNumber(waiting_counts[bank])} queued`);
  const decision = refusal
    ? history.decisions.get(refusal.position)
    : isExcluded && history.listDecisions(bank).find(({ excluded }) => excluded.includes(bank));
  if (decision) lines.push(decision.cause, `${formatTime(decision.timeMs).slice(0, -3)} UTC`);
  // A member without a vote need not run a node.
  const isWithoutNode = !is_voter && state === "disconnected";
  const healthyTone = { leader: "accent", voter: "good", observer: "neutral" }[role];
  return { tone: isExcluded || refusal || controls ? "danger" : isHealthy || isWithoutNode ? healthyTone : "warning", lines };
}

function describeHistory(bank, status, history) {
  const allowance = status.allowances.find((allowance) => allowance.bank === bank);
  const decisions = history.listDecisions(bank);
  const incompleteNote = history.error ? `The history is incomplete: ${history.error.message}.` : "Loading the history.";
  return [
    createElement("h3", "", `History of ${bank}`),
    allowance ? createNote(`Allowance: ${formatBytes(allowance.used_bytes)} of ${formatBytes(allowance.daily_bytes)} used today.`) : "",
    decisions.length ? createEntryList(decisions) : "",
    history.isComplete ? "" : createNote(incompleteNote),
    history.isComplete && !decisions.length ? createNote("No recent proof or motion concerns this member.") : "",
  ];
}

/** Names the voters that cannot vote at the top of the page, unless a banner there lists them. */
function renderUnavailableVoters({ unavailable_voters, problems }) {
  const causes = Object.entries(unavailable_voters).map(([bank, cause]) => `${bank} (${cause})`);
  getElement("unavailable-voters").hidden = !causes.length || problems.some(({ name }) => name.startsWith("quorum_"));
  setChildren("unavailable-voters", createElement("b", "warning", "Cannot vote: "), causes.join(", "));
}

export function renderMembers(overview, history, selectedBank) {
  const { status } = overview;
  renderUnavailableVoters(overview);
  // Thousands of members can have no node, so only the frozen and suspended ones get a tile.
  const nodes = [status, ...status.peers];
  const banksWithNodes = new Set(nodes.map(({ bank }) => bank));
  const otherBanks = Object.keys(overview.restricted_members).filter((bank) => !banksWithNodes.has(bank));
  const others = otherBanks.map((bank) => ({ bank, is_voter: false, state: "no_node" }));
  const members = [...nodes, ...others].sort((left, right) => left.bank.localeCompare(right.bank));
  const items = members.map((member) => {
    const { tone, lines } = describeMember(member, overview, history);
    const spans = lines.map((line) => createElement("span", "", line));
    return createElement("li", tone, createButton("show-member", member.bank, createElement("b", "", member.bank), ...spans));
  });
  setChildren("members", ...items);
  getElement("member-history").hidden = !selectedBank;
  if (selectedBank) setChildren("member-history", ...describeHistory(selectedBank, status, history));
}
