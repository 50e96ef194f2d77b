"""Records what clients see while real nodes fail, and checks it against the five promises.

The package shares no code with the service: it has its own Iceberg writer and expected rows.
"""
