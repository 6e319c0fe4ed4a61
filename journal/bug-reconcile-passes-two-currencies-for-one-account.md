# Rows in several currencies matched one asset

**Who found it.** An independent model testing the fixes to backups and the books.

**How it showed.** 50 USD, 50 EUR and 50 JPY all matched payments from one account of the default asset.

**The cause.** A row's currency was compared only with an asset that is named by an ISO 4217 code, and never with the other rows.

**The fix.** The report remembers the codes and signs that have matched each asset, and a row that contradicts one is a difference. It cannot know which is right, so it names both.

**The test.** `TestOneAssetMatchesOnlyOneCurrency`.

**The cost.** A few strings in memory for each asset.

Index: availability | rows in several currencies matched one asset
