// Making and updating elements. A string only ever becomes text or an attribute's
// value, so no key, value or message can become markup.

const SVG_TAGS = new Set(["svg", "path", "rect", "title"]);

/** `element("td.number", { title }, ...children)`. The attributes may be left out. */
export function element(selector, ...children) {
  const [tag, ...classes] = selector.split(".");
  const made = SVG_TAGS.has(tag)
    ? document.createElementNS("http://www.w3.org/2000/svg", tag)
    : document.createElement(tag);
  if (classes.length > 0) made.classList.add(...classes);
  const attributes = children[0]?.constructor === Object ? children.shift() : {};
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value === "function") made.addEventListener(name.replace(/^on/, ""), value);
    else made.setAttribute(name, value);
  }
  for (const child of present(children)) made.append(child);
  return made;
}

/**
 * Makes `parent` show `children` by changing only what differs, so that a selection,
 * the focus and a scroll position outlive each second's figures. Listeners are not
 * carried over, so this is for what has none.
 */
export function show(parent, ...children) {
  patchChildren(parent, element("div", children));
}

function patchChildren(parent, model) {
  const wanted = [...model.childNodes];
  while (parent.childNodes.length > wanted.length) parent.lastChild.remove();
  wanted.forEach((node, index) => {
    const old = parent.childNodes[index];
    if (!old) parent.append(node);
    else if (!old.isEqualNode(node)) patch(old, node);
  });
}

function patch(old, node) {
  if (old.nodeName !== node.nodeName || !(old instanceof Element)) return old.replaceWith(node);
  for (const name of old.getAttributeNames()) {
    if (!node.hasAttribute(name)) old.removeAttribute(name);
  }
  for (const { name, value } of node.attributes) old.setAttribute(name, value);
  patchChildren(old, node);
}

const present = (children) =>
  children.flat(Infinity).filter((child) => child != null && child !== false);
