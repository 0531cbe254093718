# swamped-holders
