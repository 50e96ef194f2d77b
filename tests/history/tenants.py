"""An Iceberg table whose key is a tenant and a struct member, which together give `listener_id`."""

from typing import Any

from pyiceberg.manifest import DataFile, DataFileContent
from pyiceberg.schema import Schema
from pyiceberg.types import IntegerType, NestedField, StringType, StructType

from history.iceberg import IcebergTable
from history.records import TENANT_COUNT, split_key
from history.writer import FileChange, TableWriter

KEY_COLUMNS = ["tenant_id", "user.id"]
KEY_FIELDS = (
    NestedField(6, "tenant_id", StringType()),
    NestedField(7, "user", StructType(NestedField(8, "id", IntegerType()))),
)


def build_key_values(listener_id: int) -> tuple[str, dict[str, int]]:
    tenant_id, user_id = split_key(listener_id)
    return tenant_id, {"id": int(user_id)}


class TenantTable(IcebergTable):
    added_fields = KEY_FIELDS

    def write_file(self, content: DataFileContent, schema: Schema, rows: list[Any]) -> DataFile:
        if content == DataFileContent.DATA:
            schema = self.extend_schema(schema)
            rows = [(*row, *build_key_values(row[0])) for row in rows]
        return super().write_file(content, schema, rows)


class TenantTableWriter(TableWriter):
    table_type = TenantTable

    def delete_values(self) -> FileChange:
        """Write an equality delete on both key columns, on the tenant, or on other columns."""
        part_count, listener_id = (
            self.rng.choice([0, 1, 2, 2]),
            self.rng.choice(self.list_rows())[0],
        )
        if part_count == 0:
            return super().delete_values()
        if part_count == 1:
            self.remove_rows(lambda row: row[0] % TENANT_COUNT == listener_id % TENANT_COUNT)
        else:
            self.remove_rows(lambda row: row[0] == listener_id)
        schema, values = Schema(*KEY_FIELDS[:part_count]), build_key_values(listener_id)
        return self.write_deletes(
            DataFileContent.EQUALITY_DELETES, schema, [values[:part_count]]
        ), []
