"""Real lakeseek processes and real Iceberg writers for the integration tests."""
