from alembic import op

revision = "2"
down_revision = "1"


def upgrade() -> None:
    with op.batch_alter_table("accounts") as accounts:
        accounts.alter_column("name", nullable=False)
