# A late repetition of an interrupted restore rolled back later writes

Found by a model testing interrupted restores, and shown in a test only. All volumes were restored, the command was interrupted, and it was repeated more than an hour later.

**Cause.** The plan had expired, so the repetition began a new one.

**Fix.** A request for the same absolute instant resumes a plan that has restored a volume, at any age.

**Cost.** Such a plan stays in the catalog until it is ended or superseded, or its role has 1,000 plans.

**Test:** `TestLateRepetitionKeepsTheWritersOfACompletedRestorePlan`.
