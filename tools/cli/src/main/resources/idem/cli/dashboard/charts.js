import {compact, dot, duration, element, shape} from './elements.js';

const WIDTH = 660, HEIGHT = 150, LEFT = 40, TOP = 8, BOTTOM = 20, STEPS = 4;

/**
 * Draws stacked areas against time, with a mark at each fault. A point has `ms`, and a value under the name of each
 * layer. A fault has `ms`, and perhaps the `node` that was lost.
 */
export function chart(points, layers, faults, atLeast = 1) {
  if (points.length < 2 || points[0].ms === points.at(-1).ms) {
    return [];
  }
  const height = (point, depth) => layers.slice(0, depth).reduce((sum, layer) => sum + point[layer], 0);
  const step = roundStep(Math.max(atLeast, ...points.map(point => height(point, layers.length))) / STEPS);
  const [first, last] = [points[0].ms, points.at(-1).ms];
  const x = ms => LEFT + (WIDTH - LEFT) * (ms - first) / (last - first);
  const y = value => HEIGHT - BOTTOM - (HEIGHT - BOTTOM - TOP) * value / (STEPS * step);
  const edge = depth => points.map(point => `${x(point.ms).toFixed(1)},${y(height(point, depth)).toFixed(1)}`);

  const axes = Array.from({length: STEPS + 1}, (_, i) => {
    const ms = first + (last - first) * i / STEPS;
    const anchor = i === 0 ? 'start' : i === STEPS ? 'end' : 'middle';
    return [
      shape('line', {class: 'rule', x1: LEFT, x2: WIDTH, y1: y(i * step), y2: y(i * step)}),
      shape('text', {x: LEFT - 6, y: y(i * step) + 4, 'text-anchor': 'end'}, compact(i * step)),
      shape('text', {x: x(ms), y: HEIGHT - 4, 'text-anchor': anchor}, last < 8000 ? `${(ms / 1000).toFixed(2)} s` : duration(ms))];
  });
  const areas = layers.map((layer, i) => shape('g', {class: layer},
      shape('polygon', {class: 'area', points: [...edge(i + 1), ...edge(i).reverse()].join(' ')}),
      shape('polyline', {class: 'edge', points: edge(i + 1).join(' ')})));
  const marks = faults.map(fault => shape('line', {class: 'fault', x1: x(fault.ms), x2: x(fault.ms), y1: TOP, y2: y(0)},
      shape('title', {}, `${fault.node || 'a node'} was lost at about ${duration(fault.ms)}`)));
  return [
    shape('svg', {viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: 'img', 'aria-label': `${layers.join(', ')} over time`},
        axes.flat(), areas.reverse(), marks),
    element('div', {class: 'legend'},
        layers.map(layer => element('span', {}, dot(layer), layer)),
        marks.length > 0 ? element('span', {}, dot('bad'), 'a node was lost') : [])];
}

function roundStep(rough) {
  const unit = 10 ** Math.floor(Math.log10(rough));
  return unit * [1, 1.5, 2, 2.5, 3, 4, 5, 7.5, 10].find(multiple => unit * multiple >= rough);
}
