# A renewal dropped a certificate's hosts

**Found by** an independent model testing access and keys, on real processes.

**How it showed.** The operator's folder came back from a copy with mode 0644. `cert issue --all` exited 0, but the gateway's new certificate lacked the balancer's name, so no client that dialled it could connect.

**Cause.** `Issue` took any error in reading the old file to mean that there was none. A key that all can read is such an error.

**Fix.** `Issue` reads the hosts whatever the mode, since it replaces the key. It refuses a file that is damaged or unreadable. Only a missing file has no hosts. `authority switch` uses the same code.

**Test.** `TestOnlyAMissingCertificateLosesItsHosts`. `TestKeysAreReplacedUnderLoad` renewed over an emptied file. It now expects the refusal, and then deletes the file.

**Cost.** A damaged file must be put back or deleted before a renewal.

Index: availability | a file with mode 0644 lost the balancer's name
