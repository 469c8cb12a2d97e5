# Under a lasting flag, pages of people ended at 400

**Found by** a model's reading of the API's page, which said so.

**Cause.** The cursor named everyone whom a flagged page had given, and had room for 400.

**Fix.** By then the search goes by key. A full cursor goes on below the last key and is flagged to its end, as one for posts is.

**Cost.** Whoever those pages lacked does not come later.

**Test.** `TestPagesOfPeopleGiveEveryoneUnderALastingFlag` found 400 of 450 before.
