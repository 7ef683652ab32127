// The cluster's runs, and its queue.
import {count, duration, element, faint, meter, pill, show, table} from './elements.js';

const MOST_LISTED = 200;

export const PHASE_TONES = {queued: 'warn', running: 'accent', finished: 'good', failed: 'bad', cancelled: 'plain'};

/** Only a running program that reports its progress has one. */
export const progressBar = run => run.progress == null ? '' : meter(run.progress, `${Math.floor(100 * run.progress)}%`);

/** Lists the runs that have every word of the search, newest first. */
export function showRuns(cluster, shown, search) {
  const words = search.toLowerCase().split(/\s+/);
  const found = cluster.runs.filter(run => {
    const text = [`#${run.run}`, run.name, run.program, run.key, run.phase, run.error].join(' ').toLowerCase();
    return words.every(word => text.includes(word) || word === run.identity);
  });
  const name = ['Run', run => element('a',
      {href: `#${run.run}`, title: run.name, ...(run === shown && {'aria-current': 'page'})}, `${run.name} #${run.run}`)];

  show('runs',
      table(found.slice(-MOST_LISTED).reverse(), [
        name,
        ['Phase', run => pill(PHASE_TONES[run.phase], run.phase)],
        ['Progress', progressBar],
        ['Program', run => run.program],
        ['Key', run => run.key],
        ['Submitted', run => new Date(run.submitted_ms).toLocaleString()],
        ['Results', run => count(run.results), 'number'],
        ['Recoveries', run => count(run.recoveries), 'number'],
        ['Error', run => element('span', {class: 'faint', title: run.error}, run.error)]]),
      found.length > MOST_LISTED && faint(`These are the newest of ${count(found.length)}. Search for others.`),
      found.length === 0 && cluster.runs.length > 0 && faint('No run matches.'));

  const queued = cluster.runs.filter(run => run.place_in_queue).sort((a, b) => a.place_in_queue - b.place_in_queue);
  show('queue',
      table(queued.slice(0, MOST_LISTED), [
        ['Place', run => count(run.place_in_queue)],
        name,
        ['Priority', run => String(run.priority), 'number'],
        ['Since it was submitted', run => duration(cluster.at_ms - run.submitted_ms), 'number'],
        ['Times sent back', run => count(run.requeues), 'number']]),
      queued.length > MOST_LISTED && faint(`${count(queued.length - MOST_LISTED)} more wait behind these.`));
}
