// The learning curve: a bar for each period's collisions, and a line for their sum.
import { blank, byId, colour, show } from "./draw.js";

const LEAST_PERIODS = 10;
const MARGIN = 18;

export function drawLearning({ period_ticks: period, collisions }, ticks) {
  byId("learning").hidden = false;
  show("period", `collisions in each ${period / 1000} s, and their sum`);
  const { pen, width, height } = blank(byId("curve"));
  const periods = Math.max(collisions.length, LEAST_PERIODS);
  const xOf = (tick) => (tick / period / periods) * (width - 2 * MARGIN) + MARGIN / 3;
  const yOf = (share) => height - MARGIN - share * (height - 2 * MARGIN);
  const label = (text, x, y, tint) => {
    pen.fillStyle = colour(tint);
    pen.fillText(text, x, y);
  };

  pen.textAlign = "center";
  const stride = 2 * Math.ceil(periods / 16);
  for (let edge = 0; edge <= periods; edge += stride) {
    label(edge ? `${(edge * period) / 60_000} min` : "0", xOf(edge * period), height - MARGIN / 2, "dim");
  }
  pen.fillStyle = colour("line");
  pen.fillRect(xOf(0), yOf(0), xOf(periods * period) - xOf(0), 1);

  const most = Math.max(...collisions, 5);
  const total = collisions.reduce((sum, count) => sum + count, 0);
  let sum = 0;
  pen.beginPath();
  pen.moveTo(xOf(0), yOf(0));
  collisions.forEach((count, index) => {
    const [left, right] = [xOf(index * period), xOf(Math.min((index + 1) * period, ticks))];
    pen.fillStyle = colour("bad");
    pen.fillRect(left + 1, yOf(0), Math.max(right - left - 2, 1), yOf(count / most) - yOf(0));
    label(count, (left + right) / 2, yOf(count / most) - 8, "text");
    sum += count;
    pen.lineTo(right, yOf(sum / Math.max(total, most)));
  });
  Object.assign(pen, { strokeStyle: colour("accent"), lineWidth: 2 });
  pen.stroke();
  label(total, xOf(ticks) + MARGIN / 2 + 2, yOf(total / Math.max(total, most)), "accent");
}
