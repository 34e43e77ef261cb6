// Asks the server for the run's state and for the window of ticks that is shown, and hands them to the panels.
import { byId, show, whole } from "./draw.js";
import { Graph } from "./graph.js";
import { showEvents, showFigures, showNodes } from "./health.js";
import { drawLearning } from "./learning.js";
import { drawRaster } from "./raster.js";
import { drawRover } from "./rover.js";
import { drawTimeline } from "./timeline.js";
import { TracePanel } from "./traces.js";

const STATE_MS = 500;
const WINDOW_MS = 100;

async function get(path) {
  const response = await fetch(`api/${path}`).catch(() => {
    throw new Error("The view's command has ended or is out of reach. `myelin view RUN` opens the run again.");
  });
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

const model = await get("model");
const graph = new Graph(model);
const panels = ["actuator", "probe"].map((kind) => new TracePanel(model, kind)).filter(({ empty }) => !empty);
const troubles = new Map();
let state = null;
let view = null;
let position = null; // the tick at the raster's right edge; null follows the saved mark
let playing = true;
let played = performance.now();

const saved = () => Math.max(state?.status.saved_ticks ?? model.first_tick, view?.to ?? 0);

function moveTo(tick, play) {
  position = tick;
  playing = play;
  played = performance.now();
  byId("latest").ariaPressed = tick === null;
}

function drawTime() {
  if (!state) return;
  const moving = playing && !(position === null && view?.ended);
  show("play", moving ? "Pause" : "Play");
  Object.assign(byId("scrub"), { min: model.first_tick, max: saved(), value: position ?? saved() });
  drawTimeline(model, state.history, saved(), view);
  if (state.learning) drawLearning(state.learning, saved() - model.first_tick);
}

function drawView() {
  if (!view) return;
  drawRover(model.arena, view.trail);
  drawRaster(model, view);
  for (const panel of panels) panel.draw(view);
  show("position", `ticks ${whole(view.from)} to ${whole(view.to)}`);
  drawTime();
}

async function updateState() {
  state = await get("state");
  showFigures(state);
  showNodes(state.status);
  showEvents(state.history, (tick) => moveTo(tick + model.window_ticks / 2, false));
  graph.update(state);
  drawTime();
  if (state.error || state.status.failure) throw new Error(state.error || state.status.failure);
}

async function updateWindow() {
  if (playing && position !== null) {
    const next = position + Math.round(performance.now() - played);
    moveTo(next < saved() ? next : null, true);
  }
  const complete = view?.ended && !view.modules.some(({ rates }) => rates.includes(null));
  const asChosen = panels.every(({ samples, chosen }) => samples?.trace === chosen);
  if (complete && asChosen && view.to === Math.min(position ?? Infinity, saved())) return;
  const next = await get(position === null ? "window" : `window?to=${position}`);
  const traces = await Promise.all(panels.map(({ chosen }) => get(`trace/${chosen}?to=${next.to}`)));
  panels.forEach((panel, index) => (panel.samples = traces[index]));
  view = next;
  drawView();
}

// A page that nobody can see asks for nothing.
async function repeat(update, milliseconds) {
  for (;;) {
    try {
      await update();
      troubles.delete(update);
    } catch (error) {
      troubles.set(update, error.message.trim());
    }
    Object.assign(byId("alert"), { textContent: [...new Set(troubles.values())].join("\n"), hidden: !troubles.size });
    await new Promise((resolve) => setTimeout(resolve, troubles.has(update) ? STATE_MS : milliseconds));
    await new Promise(requestAnimationFrame);
  }
}

byId("scrub").oninput = ({ target }) => moveTo(target.valueAsNumber, false);
byId("latest").onclick = () => moveTo(null, true);
byId("play").onclick = () => {
  const atEnd = view?.ended && view.to === saved();
  moveTo(atEnd ? model.first_tick : (view?.to ?? null), atEnd || !playing);
  drawTime();
};
addEventListener("resize", drawView);
document.title = `${model.name} – Myelin`;
show("name", model.name);
repeat(updateState, STATE_MS);
repeat(updateWindow, WINDOW_MS);
