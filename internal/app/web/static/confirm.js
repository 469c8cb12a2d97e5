// Asks before what cannot be undone.
import { byId, setText, unlessDoubled } from "./dom.js";
import { labelOf } from "./identity.js";

/** Calls act if the member agrees. */
export function confirmFirst({ question, about, verb, identity, note }, act) {
  setText(byId("confirm-title"), question);
  setText(byId("confirm-identity"), `As ${labelOf(identity)}${note ? `. ${note}` : ""}`);
  setText(byId("confirm-text"), about);
  setText(byId("confirm"), verb);
  byId("confirm").onclick = unlessDoubled(() => {
    byId("confirm-dialog").close();
    act();
  });
  byId("confirm-dialog").showModal();
}
