// Puts a thread's posts in the order of a tree.

/** @typedef {{id: string, depth: number}} Row */

/**
 * Returns the first post, and below each post its replies. A post whose parent is not known hangs from the first post.
 * @param {string} first
 * @param {string[]} ids the replies, oldest first
 * @param {Map<string, string | undefined>} parents
 * @returns {Row[]}
 */
export function treeOf(first, ids, parents) {
  const replies = new Map([[first, []]]);
  const place = (id) => {
    if (replies.has(id)) return;
    const line = new Set(); // from this post up to one that has its place. A circle of replies ends it too.
    let above = id;
    for (; above && !replies.has(above) && !line.has(above); above = parents.get(above)) line.add(above);
    if (!replies.has(above)) above = first;
    for (const each of [...line].reverse()) {
      replies.get(above).push(each);
      replies.set((above = each), []);
    }
  };
  ids.forEach(place);
  const rows = [];
  for (const stack = [{ id: first, depth: 0 }]; stack.length > 0; ) {
    const row = stack.pop();
    rows.push(row);
    stack.push(...replies.get(row.id).map((id) => ({ id, depth: row.depth + 1 })).reverse());
  }
  return rows;
}
