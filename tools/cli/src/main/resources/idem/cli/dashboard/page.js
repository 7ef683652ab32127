import {chart} from './charts.js';
import {bytes, compact, count, dot, duration, element, faint, meter, pill, show, table} from './elements.js';
import {followLog} from './log.js';
import {PHASE_TONES, progressBar, showRuns} from './runs.js';
import {fetchJson} from './server.js';

const REFRESH_MS = 1000;
const MOST_NODES_LISTED = 50;
const MOST_OBJECTS_LISTED = 6;
const HEALTH_TONES = {ok: 'good', draining: 'plain', suspected: 'bad', silent: 'bad'};
const WAITS = {awaiting_future: ['accent', 'future'], awaiting_sender: ['plain', 'sender'],
  awaiting_credit: ['warn', 'credit'], halted: ['bad', 'halted']};

const search = document.getElementById('search');
let refreshes = 0;

async function refresh() {
  const turn = ++refreshes;
  try {
    const cluster = await fetchJson('status');
    const run = cluster.runs.find(each => `#${each.run}` === location.hash)
        ?? cluster.runs.findLast(each => each.phase === 'running') ?? cluster.runs.at(-1);
    showCluster(cluster);
    showRuns(cluster, run, search.value);
    if (cluster.error) {
      throw new Error(`${cluster.error} (last heard at ${new Date(cluster.at_ms).toLocaleTimeString()})`);
    }
    if (run) {
      const details = await fetchJson(`runs/${run.identity}`);
      // The reader may have chosen another run meanwhile.
      if (turn === refreshes) {
        // The details are newer than the status, so an ending waits until the table of runs agrees with it.
        const isOver = run.phase !== 'running' && run.phase !== 'queued';
        showRun(run, isOver ? details : {...details, ending: null}, cluster.at_ms);
        followLog(run);
      }
    } else {
      show('verdict', line('plain', 'idle', 'this cluster has no runs yet; start one with `idem submit`'));
    }
    show('outage');
  } catch (error) {
    show('outage', line('bad', 'out of touch', error.message));
  }
}

const line = (tone, label, text) => element('p', {}, pill(tone, label), text);
const toneOf = node => HEALTH_TONES[node.health] ?? 'warn';

function showCluster(cluster) {
  show('warnings', cluster.warnings.map(warning => line('bad', 'stale', warning)));

  const nodes = cluster.nodes.filter(node => node.standing === 'live' || node.standing === 'suspected');
  const live = nodes.filter(node => node.standing === 'live').length;
  show('liveness', pill(live === nodes.length && cluster.settled ? 'good' : 'warn',
      `${live} of ${nodes.length} nodes live${cluster.settled ? '' : ', voters changing'}`));

  const rank = node => node.health !== 'ok' ? 0 : node.role !== 'worker' ? 1 : 2;
  const ifHeard = contents => node => 'shards' in node ? contents(node) : '';
  show('nodes',
      nodes.length > 10 && element('div', {class: 'map'},
          nodes.map(node => element('i', {class: toneOf(node), title: `${node.address}: ${node.health}`}))),
      table(nodes.toSorted((a, b) => rank(a) - rank(b)).slice(0, MOST_NODES_LISTED), [
        ['Node', node => element('code', {title: node.machine}, node.address)],
        ['Health', node => pill(toneOf(node), node.health)],
        ['Role', node => faint(node.server && node.role === 'worker' ? 'server' : node.role)],
        ['Shards', ifHeard(node => count(node.shards)), 'number'],
        ['Busy cores', ifHeard(node => meter(node.busy_cores / node.cores, node.busy_cores.toFixed(1)))],
        ['Heap', ifHeard(node => meter(node.heap_used_bytes / node.heap_max_bytes, bytes(node.heap_used_bytes)))]]));
}

function showRun(run, {timeline, saving, results, ending, error, number_in_doubt: numberInDoubt}, nowMs) {
  document.title = `${run.name} #${run.run} · Idem`;
  const troubles = run.troubles ?? ending?.troubles ?? [];
  const summary = run.pace ?? (ending ? `the receipt is ${ending.receipt}` : run.place_in_queue
      ? `${run.why_queued || 'it waits for room'}, at place ${run.place_in_queue}` : run.error || 'what it had saved stays');
  show('verdict',
      line(ending && troubles.length > 0 ? 'bad' : PHASE_TONES[run.phase], run.phase, summary),
      error && line('bad', 'incomplete', error),
      numberInDoubt && line('bad', 'ambiguous', `another run has had this number; this one is ${run.identity}`),
      troubles.map(trouble => line('bad', 'trouble', trouble)));

  const running = run.phase === 'running';
  const totals = running ? run : ending;
  const figure = (name, value) => element('div', {}, element('dt', {}, name), element('dd', {}, value));
  show('figures',
      running && run.progress !== null && figure('Progress', progressBar(run)),
      running && figure('Running for', duration(nowMs - run.submitted_ms)),
      totals && figure('Objects', count(totals.objects)),
      totals && figure('Requests served', compact(totals.requests)),
      figure('Results saved', count(run.results - (run.unconfirmed_results ?? 0))),
      run.unconfirmed_results > 0 && figure('Unconfirmed', count(run.unconfirmed_results)),
      running && figure(run.checkpoint_epoch > 0 ? 'Checkpoint age' : 'No checkpoint for',
          run.checkpoint_age_seconds === null ? 'unknown' : `${run.checkpoint_age_seconds.toFixed(1)} s`),
      figure('Recoveries', count(run.recoveries)));

  show('failures', (ending?.traces ?? []).map(trace => element('pre', {}, trace.lines.join('\n'))));
  show('saving', chart([{ms: 0, results: 0}, ...saving.points], ['results'], saving.faults, 4));
  showTimeline(run, timeline);
  showObjects(run);
  const folder = `runs/${numberInDoubt ? run.identity : run.run}/results`;
  show('results',
      table(results.toReversed(), [
        ['Name', result => element('a',
            {href: `${folder}/${encodeURIComponent(result.name)}`, download: result.name}, result.name)],
        ['State', result => result.state],
        ['Size', result => bytes(result.bytes), 'number'],
        ['SHA-256', result => element('code', {class: 'faint', title: result.sha256}, result.sha256.slice(0, 24))]]),
      results.length < run.results && faint('These are the newest. `idem results --out DIR` fetches all.'));
}

function showTimeline(run, timeline) {
  const points = timeline.slice(1).map((point, i) => ({
    ms: point.at_ms - run.submitted_ms,
    recovered: point.recoveries > timeline[i].recoveries,
    // A recovery takes back requests that will be served again.
    requests: Math.max(0, 1000 * (point.requests - timeline[i].requests) / (point.at_ms - timeline[i].at_ms)),
    ...point.busy_cores}));
  const faults = points.filter(point => point.recovered);
  show('rate', chart(points, ['requests'], faults));
  show('effort', chart(points, ['objects', 'messages', 'checkpoints'], faults, run.cores));
}

function showObjects(run) {
  const mostCores = Math.max(1, ...(run.classes ?? []).map(row => row.cores));
  const number = (heading, field) => [heading, row => compact(row[field]), 'number'];
  const name = ['Object', object => element('span', {title: `${object.name} (${object.class})`}, object.name)];
  const now = ['Now', object => faint(object.now), 'prose'];
  show('classes', table(run.classes, [
    ['Class', row => row.class],
    ['Objects', row => count(row.objects), 'number'],
    ['Busy cores', row => meter(row.cores / mostCores, row.cores.toFixed(2))],
    number('Served', 'served'), number('Queued', 'queued'), number('Ready', 'ready'), number('Waiting', 'waiting')]));
  const shared = (run.awaited ?? []).slice(0, 3);
  show('stopped',
      table(run.stopped, [
        ['Objects', group => count(group.objects), 'number'],
        ['Class', group => group.example.class],
        ['For', group => pill(...WAITS[group.example.doing])],
        ['Such as', group => [group.example.name, ' ', faint(group.example.now)], 'prose']]),
      shared.length > 0 && element('p', {class: 'faint'},
          `Most awaited: ${shared.map(cause => `${cause.what} (${count(cause.waiters)})`).join(', ')}`));
  show('busiest', table(run.busiest?.slice(0, MOST_OBJECTS_LISTED), [
    name, ['Share of a core', object => meter(object.cores, `${(100 * object.cores).toFixed(1)}%`)],
    number('Served', 'served'), now]));
  show('deepest', table(run.deepest?.slice(0, MOST_OBJECTS_LISTED), [name, number('Queued', 'queued'), now]));
}

async function keepFresh() {
  await refresh();
  setTimeout(keepFresh, REFRESH_MS);
}

addEventListener('hashchange', refresh);
keepFresh();
