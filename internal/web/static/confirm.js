// Asks before what cannot be undone.
import { byId, setText } from "./dom.js";

/** Calls act if the member agrees. */
export function confirmFirst({ question, about, verb }, act) {
  setText(byId("confirm-title"), question);
  setText(byId("confirm-text"), about);
  setText(byId("confirm"), verb);
  byId("confirm").onclick = () => {
    byId("confirm-dialog").close();
    act();
  };
  byId("confirm-dialog").showModal();
}
