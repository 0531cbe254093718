# Copies on machines

**The questions.** What holds the last images of a burst, which were all in small sites at c03f4e22? Does heat beat chance where links are slow and nobody has said so?
And do lazy forks pay? One machine has neither hosts that differ nor links that cost processor time. Thirty-two machines are the fewest with a dozen sites, and eight first show that the scripts work.
