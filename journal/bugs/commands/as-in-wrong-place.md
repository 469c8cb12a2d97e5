# An `as` in the wrong place was ignored

Found by an independent, model-run test of the clients.

**How it showed.** `POST /v1/purges?as=work` deleted every post of `default`, and `DELETE /v1/profile` with `{"as":"work"}` removed its profile.

**Cause.** Bodies were checked for unknown fields, but nothing looked at a query string or a body that the route did not read.

**Fix.** One table says what each route takes, and anything else gets 400 before the route runs. A route that is missing from the table takes nothing, so
a forgotten entry refuses too much and never too little. A repeated parameter is refused too, and so is an empty `as` in a write. `{}` still counts as no body.
A reply is now encoded before its status is sent, so one that cannot be is a 500 and not an empty 200.

**Cost.** Clients that add parameters of their own, such as one against caches, get 400.

**Tests.** `TestARouteRefusesWhatItDoesNotTake`, `TestAReplyThatCannotBeEncodedIsAnError`.
