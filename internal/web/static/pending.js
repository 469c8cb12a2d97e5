// Lists the writes that the peer has taken on and not yet saved, whoever made them, and cancels them.
import { call, explain } from "./api.js";
import { offerAsDraft } from "./compose.js";
import { arrange, button, byId, element, setText, showError } from "./dom.js";
import { fingerprint } from "./names.js";

const kinds = { post: "Post", delete: "Delete", profile: "Profile", purge: "Deletes" };
const waits = {
  network: "waits for the network",
  rate: "waits for its turn under the posting rate",
  post: "waits for the post to arrive from another device",
  confirmation: "is from before an upgrade and may have ended, so it deletes nothing until you ask again",
  leaving: "is done, and keeps the identity from writing until that is removed",
};
const moment = new Intl.DateTimeFormat(undefined, { dateStyle: "medium", timeStyle: "short" });

let writes = [];
let rows = new Map(); // by what they say
let [asked, answered] = [0, 0];

export const pendingWrites = (kind) => writes.filter((write) => write.kind === kind);

export function startPending() {
  byId("open-pending").addEventListener("click", () => {
    setText(byId("pending-error"), "");
    byId("pending-dialog").showModal();
    draw();
  });
}

export async function loadPending() {
  const turn = ++asked;
  const { pending } = await call("GET", "/v1/pending");
  if (turn < answered) return;
  [writes, answered] = [pending, turn];
  draw();
}

function draw() {
  byId("open-pending").hidden = writes.length === 0;
  setText(byId("open-pending"), `${writes.length} pending`);
  if (!byId("pending-dialog").open) return;
  byId("none-pending").hidden = writes.length > 0;
  const sayings = writes.map(({ id, kind, waiting, cancellable }) => [id, kind, waiting, cancellable].join());
  rows = new Map(writes.map((write, i) => [sayings[i], rows.get(sayings[i]) ?? row(write)]));
  arrange(byId("pending"), [...rows.values()], byId("close-pending"));
}

function row(write) {
  const { kind, as, key, since, waiting } = write;
  return element("li", { tabindex: -1 },
    element("span", { class: "about" },
      element("span", { class: "text", dir: "auto" }, describe(write)),
      element("span", { class: "detail" }, `${kinds[kind]} by ${as || fingerprint(key)}, ${moment.format(new Date(since))}; ${waits[waiting]}`)),
    write.cancellable ? button("Cancel", () => cancel(write)) : element("span", { class: "detail" }, "Already sent"));
}

function describe({ id, kind, text, profile, import: name }) {
  if (kind === "purge") return name ? `The posts of the import “${name}”` : "All posts";
  if (profile) return profile.username ? [`@${profile.username}`, profile.display_name, profile.bio].filter(Boolean).join(" · ") : "No profile";
  return text || id;
}

async function cancel(write) {
  setText(byId("pending-error"), "");
  try {
    await call("DELETE", `/v1/pending/${write.id}`);
    if (write.kind === "post") offerAsDraft(write);
    document.dispatchEvent(new CustomEvent("cancelled", { detail: write }));
  } catch (error) {
    showError(byId("pending-error"), `Not cancelled. ${explain(error)}`);
  }
  await loadPending().catch(() => {}); // the next poll will do
}
