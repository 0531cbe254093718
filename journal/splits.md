# splits
