# What the code assumed wrongly of S3, minio-go and age

**Who found it.** A model that compared the code with the libraries' sources, and tried most of the cases against a mock server.

| mismatch | fix | test |
|---|---|---|
| The library's chain drops a provider's error, so one failed renewal gave "there are no S3 credentials", which was final | The role is asked outside the chain. Credentials that are still valid are used on, and after that the failure counts as an outage | `TestAFailureToRenewCredentialsPasses` |
| Any 404 without XML was a missing object, for which a commit would delete its manifest | [Only S3's own error counts](bug-prune-believes-a-page-that-is-no-listing.md) | `TestAnAnswerThatIsNotS3sOrMayPassIsAnOutage` |
| `BadDigest`, `Throttling`, `ExpiredToken` and status 499 were final | They count as an outage, and an expired token is read anew | the same |
| A listing could stall, and its order was not checked | See [the stalled listing](bug-stalled-listing-hangs-the-backup.md). A name out of order is an error | `TestAListingIsInOrderAndShowsColdObjects` |
| Objects in Glacier passed `verify --quick`, were built on, and justified a prune | They count as absent for all three, under their own message | `TestColdObjectsAreNeitherVerifiedNorBuiltOnNorReliedOn` |
| With versioning a deletion frees nothing, but prune reported the bytes | Prune says so if the newest manifest has a version. It deletes no versions, since they are the operator's protection against prune itself | `TestABucketThatKeepsVersionsIsRecognized` |
| The library replaced a configured host of Amazon's with its dual-stack twin | That is turned off unless the endpoint is the default, or names a dual-stack host | none, since our tests name only loopback endpoints |
| age reports a changed byte in an object's key stanza as a wrong key | If the key has opened the manifest, the object is called damaged. For a manifest or a segment, the message names both causes | `TestDamageToAnObjectsKeyIsNotTakenForAWrongKey` |

The race detector found a ninth in `TestAnAnswerThatIsNotS3sOrMayPassIsAnOutage`. The library rewinds an upload for its next attempt while net/http may still be reading it for the last. Our transport now takes the body back when an attempt ends.

The library also [sends requests for a region that it does not know to us-east-1](bug-unknown-region-goes-to-us-east-1.md).

**Cost.** A proxy's lasting refusal is now reported only after the retries.

Index: backups | nine things that the code assumed wrongly of minio-go, S3 and age
