# A loose search missed plain plurals

Found by a tester, by trying a public report.

**How it showed.** `eleição`, `مكتبة`, `ёлка`, `окно`, `ışıklar`, `potato`, `bus` and `add` missed their commonest other form. `added` searched for `ads`.

**Causes.** Snowball parts some regular pairs, and takes `ё` for no vowel. Two endings were not in the tables. The first language with one telling letter won, so `ş` made a Turkish word Romanian.

**Fix.** One rewriting a language comes before its stemmer. Letting sure pairs of endings pass unjudged was suggested, but would not have parted `added` from `ads`.
The language with the most telling letters wins. The tables have `-oes` and the Russian neuter.

On the corpus's 40,000 commonest pieces, the only forms lost that are among those pieces are `ads` for `adding`, and the reverse.

**Cost.** A word such as `photo` reads one more shard.

**Left.** Other pairs that Snowball parts, such as `mujer` and `mujeres`. Twelve languages still have no measurement.

**Test.** `TestALooseSearchFindsOtherForms`.
