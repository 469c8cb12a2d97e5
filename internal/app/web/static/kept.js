// What the member has typed and not yet sent. It outlives a closed dialog and a reload, but not the tab.

export const kept = (name) => JSON.parse(sessionStorage.getItem(`murmur-${name}`));

/** null forgets it. */
export const keep = (name, value) => sessionStorage.setItem(`murmur-${name}`, JSON.stringify(value));
