// The members, and the history of the selected one.

import { createButton, createElement, createNote, formatBytes, formatName, formatNumber, formatTime, getElement, setChildren, setText } from "./dom.js";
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
  const isWithoutNode = !is_voter && ["disconnected", "no_node"].includes(state);
  const healthyTone = { leader: "accent", voter: "good", observer: "neutral" }[role];
  return { tone: isExcluded || refusal || controls ? "danger" : isHealthy || isWithoutNode ? healthyTone : "warning", lines };
}

function describeHistory(bank, { status, restricted_members }, history) {
  const allowance = status.allowances.find((allowance) => allowance.bank === bank);
  const decisions = history.listDecisions(bank);
  const incompleteNote = history.error ? `The history is incomplete: ${history.error.message}.` : "Loading the history.";
  // The ledger's state has no position for a suspension, so an old one's motion is not among the decisions.
  const controls = restricted_members[bank];
  const restrictions = [controls?.is_suspended && "suspended", Number.isInteger(controls?.freeze_position) && `frozen since position ${controls.freeze_position}`].filter(Boolean);
  return [
    createElement("div", "heading", createElement("h3", "", `History of ${bank}`), createButton("hide-member", bank, "Close")),
    restrictions.length ? createElement("p", "danger", `It is ${restrictions.join(" and ")}. If that motion is not recent, meridel history lists it.`) : "",
    allowance ? createNote(`Allowance: ${formatBytes(allowance.used_bytes)} of ${formatBytes(allowance.daily_bytes)} used today.`) : "",
    decisions.length ? createElement("div", "scroll", createEntryList(decisions)) : "",
    history.isComplete ? "" : createNote(incompleteNote),
    history.isComplete && !decisions.length && !restrictions.length ? createNote("No recent proof or motion concerns this member.") : "",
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
  // Thousands of members can have no node, so only those with a restriction or waiting transfers get a tile.
  const nodes = [status, ...status.peers];
  const banksWithNodes = new Set(nodes.map(({ bank }) => bank));
  const otherBanks = Object.keys({ ...overview.restricted_members, ...overview.waiting_counts }).filter((bank) => !banksWithNodes.has(bank));
  const others = otherBanks.map((bank) => ({ bank, is_voter: false, state: "no_node" }));
  const members = [...nodes, ...others].sort((left, right) => left.bank.localeCompare(right.bank));
  const items = members.map((member) => {
    const { tone, lines } = describeMember(member, overview, history);
    const spans = lines.map((line) => createElement("span", "", line));
    return createElement("li", tone, createButton("show-member", member.bank, createElement("b", "", member.bank), ...spans));
  });
  setChildren("members", ...items);
  const omittedCount = Math.max(0, status.allowances.length - members.length);
  setText("member-note", `As this node sees them${omittedCount ? `, apart from ${formatNumber(omittedCount)} without a node` : ""}. Select one for its history.`);
  getElement("member-history").hidden = !selectedBank;
  if (selectedBank) setChildren("member-history", ...describeHistory(selectedBank, overview, history));
}
