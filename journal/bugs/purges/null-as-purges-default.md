# `"as": null` posted as the default identity, and purged it

**Found by** an independent, model-run test of the clients.

**How it showed.** An app meant to act as a pseudonym, but its variable was unset. `POST /v1/purges {"all": true, "as": null}` deleted all of the default identity's posts, and a post went out under that key.

**Cause.** Go's decoder takes `null` for a field that is left out. The guard against an empty `as` decoded into a pointer, which cannot tell the two apart either. In the same way `"until": null` purged everything, `"secret": null` or `""` made a new key, and `"bio": null` kept a bio that its sender meant to clear.

**Fix.** No field of any request is nullable, so `ReadBody` refuses `null` at any depth, and an empty `as` or `secret`. The Go client had sent `null` for a payload that was to be cleared, and now sends an empty one.

**Cost.** A body is decoded twice, as before. A program that sent `null` for an optional field, against `openapi.yaml`, must leave it out.

**Test.** `TestARouteRefusesWhatItDoesNotTake`.
