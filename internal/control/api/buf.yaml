version: v2
modules:
  - path: proto
lint:
  use: [STANDARD]
  # Calls that end in the same thing share their answer, as Deploy and Refresh do.
  except: [RPC_REQUEST_RESPONSE_UNIQUE, RPC_RESPONSE_STANDARD_NAME]
breaking:
  use: [FILE]
