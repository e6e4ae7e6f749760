import sqlalchemy as sa
from alembic import op

revision = "1"
down_revision = None


def upgrade() -> None:
    op.create_table(
        "accounts",
        sa.Column("id", sa.Integer, primary_key=True),
        sa.Column("name", sa.String),
        sa.Column("balance", sa.Integer, nullable=False),
    )
    op.create_table(
        "entries",
        sa.Column("id", sa.Integer, primary_key=True),
        sa.Column("transfer", sa.Integer, nullable=False),
        sa.Column("account_id", sa.Integer, sa.ForeignKey("accounts.id", ondelete="CASCADE"), nullable=False),
        sa.Column("cents", sa.Integer, nullable=False),
    )
    op.execute("INSERT INTO accounts VALUES (1, 'Cash', 0), (2, 'Bank', 0)")
    op.execute("INSERT INTO entries VALUES (1, 0, 1, 0), (2, 0, 2, 0)")
