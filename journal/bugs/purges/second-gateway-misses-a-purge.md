# A second gateway that was cut off had the module sign a post that had lost

**Found by** a tester.

**How it showed.** A key had purged once. Its second gateway answered HTTP and reached no peer. A dated post was then held as `purge` for good, though the first gateway was sound.

**Cause.** The second offered epoch 0, and the module always signed the lower epoch, so that no gateway could have a post pass later purges. It had nothing else to judge by.

**Fix.** `prepare` also gives the key's last purge of the post's date, which the key itself has signed. The module signs the higher offer if such a purge has just that epoch, and the other gateway has not shown it.

**Not chosen.** Refusing a dated post on a gateway that is offline, which was once reported as a bug. A bare flag for "unsure", by which a hostile gateway would choose the epoch whenever the honest one is cut off.

**What is left.** A hostile gateway can show the purge and still offer the lower epoch, so that the post is held. That looks the same as an honest one which keeps the id of a purged draft, and the higher offer would bring that back.

**Test.** "of two gateways, one that has missed a purge or invents one…" in `js/murmur.test.mjs`.
"known bug: one gateway of two has a dated post signed in the epoch of an ended purge" shows what is left.
