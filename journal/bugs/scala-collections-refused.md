# Scala's collections are refused

**Found by.** An independent review of 0.3.0.

**How it shows.** `List(1.0, 2.0).map(_ * n).sum` is refused for 862 reasons, nearly all of them lazy caches in Scala's own library.

**Not a bug to fix.** No document claims Scala, and a refusal is what Idem promises for code that it can't show to be deterministic. Vouching for that library would be a feature.
