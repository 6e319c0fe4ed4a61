# A store's restart at the last site

With one site left, a store that restarted at the peak answered nothing for about 9 s. It replayed up to 32 s of the log, on cores that it shared with eight goroutines which filled its table. Its log then dialled it late, and repeated its fetches late.
While fewer than three sites vote, a store now flushes by the work that a replay would take. `bench/restart` measures the pause.

Index: availability | what a restarted store's clients wait for
