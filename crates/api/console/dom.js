// Elements and text. Every value reaches the page as a text node, never as markup.

export const getElement = (id) => document.getElementById(id);
export const formatNumber = (value) => value.toLocaleString("en-US", { maximumFractionDigits: value < 100 ? 1 : 0 });
export const formatName = (name) => name.replaceAll("_", " ");
export const formatTime = (timeMs) => new Date(timeMs).toJSON()?.slice(0, -5).replace("T", " ") ?? `${timeMs} ms`;
export const formatBytes = (byteCount) => `${formatNumber(byteCount / 2 ** 20)} MiB`;

export function formatDuration(durationMs) {
  const [unit, unitMs] = Object.entries({ h: 3_600_000, min: 60_000 }).find(([, unitMs]) => durationMs >= 2 * unitMs) ?? ["s", 1000];
  return `${Math.max(0, Math.floor(durationMs / unitMs))} ${unit}`;
}

/** Returns the name and the value of an enum variant: "name" or {"name": value}. */
export const splitVariant = (variant) => (typeof variant === "string" ? [variant] : Object.entries(variant)[0]);

export function createElement(tag, className, ...children) {
  const isSvg = tag === "svg" || tag === "path";
  const element = isSvg ? document.createElementNS("http://www.w3.org/2000/svg", tag) : document.createElement(tag);
  if (className) element.setAttribute("class", className);
  element.append(...children);
  return element;
}

export const createBadge = (tone, text) => createElement("span", `badge ${tone}`, text);
export const createNote = (text) => createElement("p", "muted", text);

/** Isolates text that a bank wrote, so that its direction marks cannot reorder the text around it. */
export const createUserText = (text) => createElement("bdi", "", text ?? "");

/** console.js handles the click by `action`. */
export function createButton(action, value, ...children) {
  const button = createElement("button", "plain", ...children);
  Object.assign(button.dataset, { action, value });
  return button;
}

/** On a narrow screen each row becomes a block, in which a cell shows its `data-title`. */
export function createTable(titles, rows) {
  const createCell = (cell, index) => {
    const element = createElement("td", "", cell);
    element.dataset.title = titles[index];
    return element;
  };
  const header = createElement("tr", "titles", ...titles.map((title) => createElement("th", "", title)));
  return createElement("table", "", header, ...rows.map((row) => createElement("tr", "", ...row.map(createCell))));
}

export function setText(id, text, className) {
  const element = getElement(id);
  // Replacing equal text would clear the user's selection.
  if (element.textContent !== String(text)) element.textContent = text;
  if (className !== undefined) element.className = className;
}

/** Changes only the nodes that differ, so that focus, selection and a click in progress survive a refresh. */
function updateChildren(parent, nextNodes) {
  for (const [index, next] of nextNodes.entries()) {
    const current = parent.childNodes[index];
    if (!current) parent.append(next);
    else if (current.isEqualNode(next)) continue;
    else if (current.cloneNode().isEqualNode(next.cloneNode())) updateChildren(current, [...next.childNodes]);
    else if (current.nodeName !== "LI" || next.nodeName !== "LI") current.replaceWith(next);
    else {
      current.className = next.className;
      updateChildren(current, [...next.childNodes]);
    }
  }
  while (parent.childNodes.length > nextNodes.length) parent.lastChild.remove();
}

/** If the update removes the focused button, the focus goes to its replacement, or else to the enclosing section. */
export function setChildren(id, ...children) {
  const [parent, focused] = [getElement(id), document.activeElement];
  const { top, bottom } = parent.contains(focused) ? focused.getBoundingClientRect() : {};
  const wasVisible = bottom > 0 && top < innerHeight && focused.matches(":focus-visible");
  updateChildren(parent, [...createElement("div", "", ...children).childNodes]);
  if (focused && !focused.isConnected) {
    const isReplacement = ({ dataset }) => dataset.action === focused.dataset.action && dataset.value === focused.dataset.value;
    const target = [...parent.querySelectorAll("[data-action]")].find(isReplacement) ?? parent.closest("[tabindex]");
    target?.focus({ preventScroll: !wasVisible });
  }
}
