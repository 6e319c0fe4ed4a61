# Where the time goes

## The question
With each process on a machine of its own, at the peak on 40 million accounts, what does a payment wait for, and which machine is the first to be full when the load is doubled? What do a lost leader and four returning sites wait for?

One machine cannot answer this. Its one disk stands for fifteen, and its cores are shared, so a wait there may be for a neighbour that a real cluster does not have.

Index: speed, in the order of the work | the main job on separate machines, phase by phase, beside the limit
