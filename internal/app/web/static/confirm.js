// Asks before what cannot be undone.
import { byId, isolated, setText, unlessDoubled } from "./dom.js";
import { labelOf } from "./identity.js";

/** Calls act if the member agrees. */
export function confirmFirst({ question, about, verb, identity, note }, act) {
  setText(byId("confirm-title"), question);
  setText(byId("confirm-identity"), `As ${labelOf(identity)}${note ? `. ${note}` : ""}`);
  byId("confirm-text").replaceChildren(...isolated(about ?? ""));
  setText(byId("confirm"), verb);
  byId("confirm").onclick = unlessDoubled(() => {
    byId("confirm-dialog").close();
    act();
  });
  byId("confirm-dialog").showModal();
}
