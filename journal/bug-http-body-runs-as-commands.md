# A gateway without keys ran the body of an HTTP request

**Found by** an independent model testing clients, which moved money with Node's `fetch()`.

**Cause.** The reader refused only a line that began with `POST` or with `Host:`, in just that letter case. A request with another method and `host:` got an error for each header, and then its body ran.

**Fix.** One pattern refuses a request line with any method, and a Host header in any case. The connection is then closed.
A request line is three words, of which the second is a path, `*` or a URL. So `SET k HTTP/1.1` still works when it is typed.

**Test.** Three cases among the reader's transcripts in `internal/resp`.

**Cost.** A typed `SET /path HTTP/1.1` now needs quotes. Client libraries send arrays, which never meet the pattern.

Index: security | the check for HTTP went by one method and one letter case
