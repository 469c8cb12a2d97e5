# A loose search lacked a post that the exact one found

**Fixed. Found by** a tester, within the hour in which [hyphenated words were loosened](loose-leaves-joined-words-exact.md).

**How it showed.** `bücher.example check-in e-mail` found a post with `xn--bcher-kva.example`. The loose search found nothing, and was whole.

**Cause.** A query with over 16 alternatives is parsed again without its words' other spellings. Loosening kept as many forms as would parse, so guesses such as `check-ined` displaced those spellings.

**Fix.** A loosening may not need that second parse unless the typed query does. Such a query gets fewer forms.

**Test.** Two more seeds of `FuzzALooseSearchFindsWhatTheExactOneDoes`.
