# A person who was pasted as results print them was not found

Found by a tester.

**How it showed.** A search for people for `@ana [7cb3-5d12-a2c3-f43a]` found nobody.

**Cause.** A fingerprint counted only by itself. Beside a name it was four more words of a name, which only somebody who had copied it into theirs could have.

**Fix.** A query that ends in a fingerprint finds only its holder, in the peer and in the module. If the peer has not seen that profile, it looks among the first hundred people of the username.

**Left.** Beyond those hundred, or if that search is flagged and lacks the person, the answer is the error that asks for the whole key.

**Test.** `TestAPersonIsFoundAsResultsPrintThem`.
