# The storm with data roots and lanes

## The question for more machines

Can seven verifiers with the whole ledger certify a peak hour's 833 batches a second while they check 3,000 nodes' proofs, and if not, how many? At that load, is any honest node faulted,
how long do receipts take as a window closes, and how soon is a killed verifier back?

One machine cannot say. There, one verifier took 15.9 GiB just to load the ledger, so seven need over 110. At 42 batches a second from 150 nodes, each verifier took 0.44 cores and the swarm 1.2,
so the peak should take up to 8 for each verifier and 23 for the swarms, beside the 40 that they used up in the last storm. The smallest cluster is therefore seven verifiers and twelve swarms of 8 cores,
which is the largest machine on offer, and two machines of 4 for the real nodes and the gateway.
