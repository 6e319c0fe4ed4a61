# Returns and a power cut on separate machines, with ten times more data than memory

## The question
With eight stores a site, as the target has, and each store's data at ten times its memory, how long do a returning site and an empty site take at the peak? Does a power cut of every machine lose anything with the new store?

One machine cannot answer this. Its page cache holds all that its disk has room for, and it cannot lose its power.

Index: replies | an empty site, a return by difference and a power cut, at the peak and on machines of their own
