# Idle clients were lost when the members were replaced

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** Five storing machines were replaced one by one, 30 s apart. Up to seven of eight idle clients never learnt of a new one, and all their searches were empty and `partial`.

**Cause.** A gap between contacts that had once been tried in vain was left alone for five minutes, even when the contact at its end had since failed. And the other way to gain a contact counted the failed ones.

**Fix.** A gap is left alone only while it has the width at which it was tried. Only working contacts count.

**Cost.** A lookup when a contact fails.

**Test.** `TestIdleClientsFollowTheReplacementOfEveryMember`. Its first two forms passed without the fix: it takes evenly spaced members, and a leaver that goes right after its successor has joined.

**A later report** of the same with three members did not repeat in 32 runs, with clients idle for up to an hour, restarted or not, and each member killed as soon as its successor stored. `TestAnIdleClientOutlivesAllThreeMembers` keeps one.
