# The burst for ten minutes, from ordinary clients

## The question
From clients that do not pipeline, over TLS, is the burst of 300,000 writes and 900,000 reads a second carried for ten minutes? How many payments wait over 2 s when the leader's site is lost in it? [Last time](peak-on-separate-machines.md) it carried 266,000, and fell 12 s behind.

One machine cannot answer this, since such clients and their gateways need about a hundred cores.

Index: speed, in the order of the work | the burst from clients that do not pipeline, and the loss of the leader's site in it
