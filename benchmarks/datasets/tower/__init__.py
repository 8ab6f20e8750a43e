"""Any number of 64-dimensional embeddings from a trained two-tower model.

An item is the set of content words of a passage: consecutive sentences of the `text` corpus that
have at least 10 such words together.

A user has one or more interests, which are positions in the corpus, and a history of passages near
them. Training fits both towers with an in-batch sampled softmax to predict the passage at one of
the interests. All items are equally popular, so under `ip` a norm reflects specificity only.

Generation applies the user tower to new histories, and the item tower to new passages from a
Markov chain. The chain follows a real passage, and after each word may jump to another occurrence
of that word that is near in corpus order. This preserves word frequencies, collocations and topics.

A row depends only on the model file, the kind, the seed and its index, given the same NumPy version
and BLAS kernel.
"""
