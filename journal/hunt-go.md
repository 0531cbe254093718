# A hunt among Go checkouts
