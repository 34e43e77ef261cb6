// The figures in the header, the nodes and their copies, and the events.
import { brief, byId, element, show, whole } from "./draw.js";

const PHASE_TONES = { running: "good", finished: "dim", preparing: "warn" };

export function showFigures({ status, history, inputs_accepted: accepted, inputs_late: late }) {
  show("phase", status.phase, `badge ${PHASE_TONES[status.phase] ?? "bad"}`);
  if (status.saved_ticks === null) return;
  show("saved", `${whole(status.saved_ticks)} of ${whole(status.end)}`);
  const rates = history.spikes_per_second.filter((rate) => rate !== null);
  const recent = rates.slice(-Math.ceil(1000 / history.bin_ticks));
  show("rate", recent.length ? brief(recent.reduce((sum, rate) => sum + rate) / recent.length) : "–");
  const { count, p99 } = history.lateness_ms;
  show("lateness", count > 0 ? `${p99.toFixed(1)} ms` : "–", p99 > 0 ? "warn" : "");
  show("overruns", whole(status.overrun_ticks), status.overrun_ticks > 0 ? "warn" : "");
  show("inputs", accepted + late > 0 ? `${whole(late)} of ${whole(accepted + late)}` : "–", late > 0 ? "warn" : "");
}

function nodeRow({ name, up, trouble, roles, modules, computes }) {
  const state = up ? ["up", trouble ? "warn" : "good"] : trouble ? ["down", "bad"] : ["stopped", "dim"];
  const role = roles.includes("input_leader") ? "leader" : roles.length ? "member" : "–";
  const list = (names) => Object.assign(element("td", names.length), { title: names.join(", ") });
  const row = element("tr", "");
  row.append(element("td", name), element("td", ...state), element("td", role), list(modules), list(computes));
  return row;
}

export function showNodes({ phase, nodes, degraded, short_of_copies: ranges }) {
  const thin = ranges.filter(({ copies }) => copies !== null);
  byId("nodes").replaceChildren(...nodes.map(nodeRow));
  const shortages = thin.map(({ module, from, to, copies }) => {
    const left = copies ? "one copy" : "no copy within reach";
    return element("li", `module ${module}, ticks ${whole(from)} to ${whole(to - 1)}: ${left}`, "bad");
  });
  byId("complaints").replaceChildren(...degraded.map((line) => element("li", line, "warn")), ...shortages);
  // Only the input log's leader knows where the copies are.
  const led = phase === "running" && nodes.some(({ roles }) => roles.includes("input_leader"));
  if (thin.length) show("copies", "some saved ticks are short of copies", "bad");
  else if (ranges.length) show("copies", "copies are not counted here; `myelin verify` does that", "dim");
  else show("copies", led ? "every saved tick is on two machines" : "", "good");
}

let listed = "";

export function showEvents({ events, whole: complete }, goTo) {
  show("partial", complete ? "" : "recent ones, until the run has ended");
  // Replacing a button under the pointer would swallow its click.
  const text = JSON.stringify(events);
  if (text === listed) return;
  listed = text;
  const rows = events.map(({ tick, text }) => {
    const row = element("li", "");
    row.append(Object.assign(element("button", whole(tick)), { onclick: () => goTo(tick) }), element("span", text));
    return row;
  });
  byId("events").replaceChildren(...rows.reverse());
}
