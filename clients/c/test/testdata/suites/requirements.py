from sqlalchemy.testing import exclusions
from sqlalchemy.testing.requirements import SuiteRequirements


class Requirements(SuiteRequirements):
    """Where SQLite or a tenant differs from the suite's defaults."""

    schemas = exclusions.closed()  # ATTACH
    temp_table_reflection = exclusions.closed()  # each of a pool's connections has its own, as with a file
    parens_in_union_contained_select_w_limit_offset = parens_in_union_contained_select_wo_limit_offset = exclusions.closed()
    autocommit = ctes = ctes_with_update_delete = except_ = intersect = json_type = savepoints = exclusions.open()
    isolation_level = tuple_in = update_from = views = window_functions = exclusions.open()
    computed_columns = computed_columns_stored = computed_columns_virtual = exclusions.open()
    index_ddl_if_exists = table_ddl_if_exists = unicode_ddl = reflects_pk_names = exclusions.open()
