# Either twin resumes by itself after a power cut, because the panel remembers every write.

For 3 rolls of the dice:
Ash and chi share a region. The cluster starts. The only sites left are ash and chi.
The panel has two votes. Each entry point sends a request every 10 ms. 1 s passes.
For every one of ash and chi, called X:
Ash and chi lose power. 3 s pass. X returns.
Within 3 s, writes resume. Within 1 s, reads resume.
