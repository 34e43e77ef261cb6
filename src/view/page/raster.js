// A lane for each module: its name, the spikes of some of its neurons over its rate, and its mean rate.
import { blank, byId, colour, meanRate, moduleColour, shortened, show, whole } from "./draw.js";

export const NAMES = 88;
export const RATES = 104;
export const AXIS = 18;
const LEAST_LANE = 10;
const MOST_HEIGHT = 12000; // browsers refuse much larger canvases

export const timeScale = (model, width) => (offset) => NAMES + (offset / model.window_ticks) * (width - NAMES - RATES);

export function drawAxis({ pen, height }, model, view, xOf) {
  pen.textAlign = "center";
  for (let tick = Math.ceil(view.from / 500) * 500; tick <= view.from + model.window_ticks; tick += 500) {
    pen.fillStyle = colour("line");
    pen.fillRect(xOf(tick - view.from), 0, 1, height - AXIS + 3);
    pen.fillStyle = colour("dim");
    pen.fillText(whole(tick), xOf(tick - view.from), height - 6);
  }
}

function drawLane(pen, model, index, { rates, dots }, xOf, top, lane) {
  const tint = moduleColour(index, model.modules.length);
  const blockWidth = xOf(model.block_ticks) - xOf(0);
  const peak = Math.max(...rates, 1e-9);
  rates.forEach((rate, block) => {
    const tall = rate === null ? lane : (rate / peak) * (lane - 1);
    pen.globalAlpha = rate === null ? 0.8 : 0.1;
    pen.fillStyle = rate === null ? colour("page") : tint;
    pen.fillRect(xOf(block * model.block_ticks), top + lane - tall, blockWidth, tall);
  });
  pen.globalAlpha = 1;
  pen.fillStyle = tint;
  const row = (lane - 2) / model.modules[index].shown.length;
  const size = lane > 40 ? 1.8 : 1.1;
  for (let at = 0; at < dots.length; at += 2) {
    pen.fillRect(xOf(dots[at]), top + 1 + dots[at + 1] * row, size, Math.max(size, row * 0.8));
  }
}

function describeSampling(model, view) {
  const total = (count) => model.modules.reduce((sum, module) => sum + count(module), 0);
  const [shown, all] = [total((module) => module.shown.length), total((module) => module.neurons)];
  const gaps = view.modules.some(({ rates }) => rates.includes(null));
  const later = view.ended ? "are still being read" : "are read once the run has ended";
  show("sampling", `${whole(shown)} of ${whole(all)} neurons${gaps ? `; dark ticks ${later}` : ""}`);
}

export function drawRaster(model, view) {
  const count = model.modules.length;
  byId("raster").style.minHeight = `${Math.min(count * LEAST_LANE, MOST_HEIGHT) + AXIS}px`;
  const canvas = blank(byId("raster"));
  const { pen, width, height } = canvas;
  const lane = (height - AXIS) / count;
  const xOf = timeScale(model, width);
  const means = view.modules.map(meanRate);
  const greatest = Math.max(...means, 1e-9);
  drawAxis(canvas, model, view, xOf);
  view.modules.forEach((module, index) => {
    const middle = (index + 0.5) * lane;
    drawLane(pen, model, index, module, xOf, index * lane, lane);
    pen.fillRect(width - RATES + 58, middle - 2, (44 * means[index]) / greatest, 4);
    if (index % Math.ceil(9 / lane) !== 0) return;
    pen.textAlign = "right";
    pen.fillText(shortened(model.modules[index].name, 14), NAMES - 8, middle, NAMES - 8);
    pen.fillStyle = colour("dim");
    const known = means[index] !== null && model.modules[index].recorded > 0;
    pen.fillText(known ? `${means[index].toFixed(1)} Hz` : "–", width - RATES + 52, middle);
  });
  describeSampling(model, view);
}
