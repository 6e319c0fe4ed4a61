# A proxy's page made prune delete all data

**Who found it.** An independent model testing the operator's tools.

**How it showed.** A proxy answered prune's second listing of `snapshots/` with an HTML page and status 200. Prune deleted the data of every snapshot, and exited 0.

**Cause.** minio-go decodes any XML into its type for a listing, whatever the root element, so the page was an empty listing. Prune then believed that one answer, although it had just read a snapshot that it meant to keep.

**Fix.** There are two, and either stops this case.

- [An HTTP transport](../internal/storage/objstore/s3answers.go) under the library checks that each answer has the form that S3 gives to that request. Anything else is a failure of the network, and is tried again.
- Prune lists the markers and manifests twice, and spares what either listing leads to. It deletes no data unless it has read the manifest of every snapshot that it keeps.

**What we did not do.** Checking the `Content-Type` of a listing is shorter, but a proxy's page can have any type. The library's `Core.ListObjectsV2` shows each page, but takes no context, and would have left uploads and deletions unchecked. The test showed that a page with status 200 also passed for a finished upload, which nobody had reported.

**Tests.** `TestAnAnswerThatIsNotS3sOrMayPassIsAnOutage`, and `TestNoSingleListingMakesPruneDeleteWhatIsNeeded`, which empties each of prune's listings in turn.

**Cost.** Each page of a listing is parsed twice, and a prune makes three more short listings.

Index: backups | one page from a proxy made prune delete the data of every snapshot
