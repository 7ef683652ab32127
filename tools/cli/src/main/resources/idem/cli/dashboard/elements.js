// The page's building blocks. Names and messages come from programs, so text only ever becomes text nodes, never markup.

export function element(tag, attributes, ...children) {
  return fill(document.createElement(tag), attributes, children);
}

export function shape(tag, attributes, ...children) {
  return fill(document.createElementNS('http://www.w3.org/2000/svg', tag), attributes, children);
}

function fill(node, attributes, children) {
  Object.entries(attributes).forEach(([name, value]) => node.setAttribute(name, value));
  node.append(...children.flat());
  return node;
}

/** Replaces the contents of a part of the page, and hides the part if there are none. */
export function show(id, ...children) {
  const part = document.getElementById(id);
  const contents = children.flat().filter(Boolean);
  const next = element('div', {}, contents);
  // Leaving an unchanged part alone keeps the reader's selection and focus.
  if (next.innerHTML !== part.innerHTML) {
    part.replaceChildren(...contents);
  }
  (part.closest('section') ?? part).hidden = contents.length === 0;
}

/** Each column is its heading, a function from a row to the cell's contents, and perhaps a class. */
export function table(rows, columns) {
  const cell = (tag, style, contents) => element(tag, {class: style ?? ''}, contents);
  return rows?.length > 0 && element('table', {},
      element('tr', {}, columns.map(([heading, , style]) => cell('th', style, heading))),
      rows.map(row => element('tr', {}, columns.map(([, contents, style]) => cell('td', style, contents(row))))));
}

export const pill = (tone, text) => element('span', {class: `pill ${tone}`}, text);
export const dot = tone => element('span', {class: `dot ${tone}`});
export const faint = text => element('span', {class: 'faint'}, text);

export function meter(share, label) {
  const bar = element('i', {});
  bar.style.width = `${Math.min(100, 100 * share || 0)}%`;
  return [element('span', {class: 'meter'}, bar), label];
}

export const count = number => number.toLocaleString('en');
export const compact = new Intl.NumberFormat('en', {notation: 'compact', maximumSignificantDigits: 3}).format;

export function bytes(number) {
  const power = Math.min(4, Math.floor(Math.log2(Math.max(1, number)) / 10));
  const scaled = number / 1024 ** power;
  return `${scaled.toFixed(power > 0 && scaled < 10 ? 1 : 0)} ${['B', 'KiB', 'MiB', 'GiB', 'TiB'][power]}`;
}

export function duration(ms) {
  const seconds = Math.max(0, Math.round(ms / 1000));
  const pad = number => String(number).padStart(2, '0');
  const minutes = Math.floor(seconds / 60);
  return `${minutes < 60 ? minutes : `${Math.floor(minutes / 60)}:${pad(minutes % 60)}`}:${pad(seconds % 60)}`;
}
