// Folds posts with equal texts into one row, so that copies cannot fill the screen.
import { button, count, setText } from "./dom.js";
import { isFollowed } from "./follows.js";
import { ownerOf } from "./identity.js";
import { isMuted } from "./mute.js";

/** @typedef {{id: string, author: string, text: string, labels?: string[]}} Post */

/**
 * Returns what a post's copies share, or nothing if it keeps its own row. Replies to different posts are no copies.
 * @param {Post} post
 */
function sameness({ author, text, labels = [] }) {
  if (!text || isFollowed(author) || ownerOf(author) || isMuted(author)) return null;
  return JSON.stringify([text, labels.find((label) => label.startsWith("reply:"))]);
}

/** The folds of one list. */
export class Folds {
  /** @type {Set<string>} */
  #opened = new Set();
  /** @type {Map<string, {same: string, copies: number}>} by the id of the post that has the row */
  #rows = new Map();

  /** Returns the posts that have rows. @param {Post[]} posts */
  fold(posts) {
    const folds = new Map();
    this.#rows.clear();
    return posts.filter((post) => {
      const same = sameness(post);
      if (!same || this.#opened.has(same)) return true;
      if (folds.has(same)) return void folds.get(same).copies++;
      folds.set(same, { same, copies: 0 });
      return this.#rows.set(post.id, folds.get(same));
    });
  }

  /** Gives a card the button that shows its copies, if it has any. @param {HTMLElement} card @param {string} id */
  draw(card, id) {
    const copies = this.#rows.get(id)?.copies;
    const drawn = card.querySelector(".unfold");
    if (!copies) return drawn?.remove();
    const open = () => {
      this.#opened.add(this.#rows.get(id).same);
      card.focus({ preventScroll: true });
      document.dispatchEvent(new Event("redraw"));
    };
    const control = drawn ?? card.querySelector(".below").appendChild(button("", open, { class: "plain unfold" }));
    setText(control, `Show ${count(copies, "more post")} with this text`);
  }
}
