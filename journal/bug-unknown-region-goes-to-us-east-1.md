# Requests for an unknown region went to us-east-1

**Who found it.** A model that [compared our code with the source of minio-go](bug-assumptions-about-s3-and-age.md).

**How it showed.** With the region `eu-wets-1`, the library addresses each request to Amazon's host for us-east-1, even if the endpoint names another. We saw this in the addresses that it computes. No test has run against Amazon.

**Cause.** The library has a fixed table of regions, with that host as the default.

**Fix.** Our transport refuses a request for that host which is signed for another region, and names the region. This also covers a region that the bucket itself has told.
A check of the cluster file would miss that case, and would keep a log from starting although its payments work. We did not compute the right host ourselves, since we cannot try that against Amazon.

**Test.** `TestNoRequestForAnUnknownRegionGoesToAnother`, which opens no connection.

**Cost.** A region that is newer than the library still cannot be used.

Index: availability | requests for an unknown region of Amazon's went to us-east-1
