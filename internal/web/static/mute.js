// Mutes keys. The peer does the hiding, so a change only has to run the search again.
import { addActivity } from "./activity.js";
import { call, explain } from "./api.js";
import { button, byId, element } from "./dom.js";
import { fingerprint, nameLabel } from "./names.js";

async function setMuted(key, muted) {
  try {
    await call(muted ? "PUT" : "DELETE", `/v1/muted/${key}`);
  } catch (error) {
    addActivity(fingerprint(key)).show("failed", `Could not ${muted ? "mute" : "unmute"}. ${explain(error)}`);
    return false;
  }
  document.dispatchEvent(new Event("searchagain"));
  return true;
}

export async function mute(key) {
  if (!(await setMuted(key, true))) return;
  const line = addActivity(fingerprint(key));
  const undo = button("Undo", async () => (await setMuted(key, false)) && line.dismiss());
  line.show("muted", "Hidden from your searches. They are not told.", undo);
  undo.focus();
}

export async function drawMuted() {
  const { keys } = await call("GET", "/v1/muted").catch(() => ({ keys: [] }));
  byId("muted-section").hidden = keys.length === 0;
  byId("muted").replaceChildren(...keys.map((key) => element("li", { class: "row" },
    nameLabel(key),
    button("Unmute", async () => (await setMuted(key, false)) && drawMuted(), { class: "push" }))));
}
