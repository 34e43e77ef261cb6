// A panel for the actuators and one for the probes. Each draws the one that is chosen, over the raster's ticks.
import { blank, byId, colour, moduleColour, shortened, show, whole } from "./draw.js";
import { AXIS, drawAxis, NAMES, RATES, timeScale } from "./raster.js";

const TOP = 6;
const LEGEND_ROW = 11;
const figure = (value) => String(Number(value.toPrecision(4)));

function drawLine(pen, ticks, values, every, xOf, yOf) {
  pen.beginPath();
  ticks.forEach((tick, at) => {
    if (values[at] === null) return;
    // Ticks that were not read, and values that are not finite, leave a gap.
    const joined = at > 0 && values[at - 1] !== null && tick - ticks[at - 1] <= Math.ceil(every);
    if (!joined) pen.moveTo(xOf(tick) - 1, yOf(values[at]));
    pen.lineTo(xOf(tick), yOf(values[at]));
  });
  pen.stroke();
}

export class TracePanel {
  constructor(model, kind) {
    Object.assign(this, { model, kind, choice: byId(`${kind}-choice`), samples: null });
    model.traces.forEach((trace, index) => trace.kind === kind && this.choice.add(new Option(trace.name, index)));
    this.empty = byId(`${kind}s`).hidden = this.choice.length === 0;
  }

  get chosen() {
    return Number(this.choice.value);
  }

  draw(view) {
    if (!this.samples) return;
    const { ticks, lines } = this.samples;
    const trace = this.model.traces[this.samples.trace];
    show(`${this.kind}-lines`, `${lines.length} of ${whole(trace.width)} ${trace.columns}`);
    const canvas = blank(byId(`${this.kind}-plot`));
    const { pen, width, height } = canvas;
    const xOf = timeScale(this.model, width);
    drawAxis(canvas, this.model, view, xOf);
    const known = lines.flat().filter((value) => value !== null);
    if (!known.length) return;
    const [least, most] = [Math.min(...known), Math.max(...known)];
    const yOf = (value) => TOP + (height - AXIS - TOP) * (most > least ? (most - value) / (most - least) : 0.5);
    pen.textAlign = "right";
    for (const value of new Set([least, (least + most) / 2, most])) pen.fillText(figure(value), NAMES - 8, yOf(value));
    pen.textAlign = "left";
    pen.lineJoin = "round";
    const row = Math.min(LEGEND_ROW, (height - TOP) / lines.length);
    lines.forEach((values, line) => {
      pen.strokeStyle = pen.fillStyle = moduleColour(line, lines.length);
      drawLine(pen, ticks, values, trace.every, xOf, yOf);
      pen.fillText(shortened(trace.lines[line], 18), width - RATES + 12, TOP + line * row, RATES - 12);
    });
  }
}
