// Element construction. A string child always becomes a text node, never markup.

export function getElement(id) {
  return document.getElementById(id);
}

export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

/** Keeps the children that are unchanged, so that a refresh preserves tooltips, focus and selected text. */
function updateChildren(parent, children) {
  children.forEach((child, index) => {
    const previous = parent.childNodes[index];
    if (!previous) {
      parent.append(child);
    } else if (!previous.cloneNode().isEqualNode(child.cloneNode())) {
      previous.replaceWith(child);
    } else if (!previous.isEqualNode(child)) {
      updateChildren(previous, [...child.childNodes]);
    }
  });
  [...parent.childNodes].slice(children.length).forEach((child) => child.remove());
}

export function renderInto(id, ...children) {
  updateChildren(getElement(id), children);
}

/** Hides the element if `text` is empty. */
export function showMessage(id, text) {
  renderInto(id, document.createTextNode(text));
  getElement(id).hidden = text === "";
}

/** `kind` is the class that gives the color. */
export function createBadge(kind) {
  return createElement("span", `badge ${kind}`, kind);
}

export function createMeter(fraction, kind) {
  const fill = createElement("span", kind);
  fill.style.width = `${100 * Math.min(1, Math.max(0, fraction || 0))}%`;
  return createElement("span", "meter", fill);
}

export function createLegendEntry(kind, value) {
  return createElement("span", kind, `${kind} `, createElement("b", "", value));
}

export function createTable(headings, rows) {
  const createRow = (tag, cells) => createElement("tr", "", ...cells.map((cell) => createElement(tag, "", cell)));
  return createElement("table", "", createRow("th", headings), ...rows.map((cells) => createRow("td", cells)));
}
