// The log of the run that is shown. It is fetched apart from the rest, since a silent node holds it up.
import {count, element, faint, show} from './elements.js';
import {fetchJson} from './server.js';

const pending = new Set();
let followed;

export async function followLog({identity}) {
  if (identity !== followed) {
    followed = identity;
    show('log');
  }
  if (!pending.has(identity)) {
    pending.add(identity);
    const contents = await fetchJson(`runs/${identity}/log`).then(describe, error => faint(error.message));
    pending.delete(identity);
    if (identity === followed) {
      show('log', contents);
    }
  }
}

function describe({lines, earlier, dropped, silent_nodes: silentNodes}) {
  return [
    silentNodes > 0 && faint(`${silentNodes} of the nodes did not answer, so lines may be missing.`),
    dropped > 0 && faint(`The nodes dropped up to ${count(dropped)} messages to keep the log small.`),
    lines.length > 0 && element('pre', {}, lines.join('\n')),
    earlier > 0 && faint(`\`idem logs\` also shows the ${count(earlier)} lines before these.`)];
}
