import django.db.models.deletion
import django.db.models.functions.datetime
import django.db.models.functions.text
from django.db import migrations, models


class Migration(migrations.Migration):
    initial = True

    dependencies = []

    operations = [
        migrations.CreateModel(
            name="Account",
            fields=[
                ("id", models.BigAutoField(auto_created=True, primary_key=True, serialize=False, verbose_name="ID")),
                ("name", models.CharField(max_length=80, null=True)),
                ("balance", models.BigIntegerField()),
            ],
            options={
                "db_table": "accounts",
            },
        ),
        migrations.CreateModel(
            name="Entry",
            fields=[
                ("id", models.BigAutoField(auto_created=True, primary_key=True, serialize=False, verbose_name="ID")),
                ("transfer", models.BigIntegerField()),
                ("cents", models.BigIntegerField()),
                ("account", models.ForeignKey(on_delete=django.db.models.deletion.CASCADE, to="books.account")),
            ],
            options={
                "db_table": "entries",
            },
        ),
        migrations.CreateModel(
            name="Invoice",
            fields=[
                ("id", models.BigAutoField(auto_created=True, primary_key=True, serialize=False, verbose_name="ID")),
                ("code", models.CharField(max_length=80)),
                ("total", models.DecimalField(decimal_places=2, max_digits=14)),
                ("issued", models.DateField()),
                ("sent_at", models.DateTimeField()),
                ("term", models.DurationField()),
                ("extra", models.JSONField(default=dict)),
                (
                    "month",
                    models.GeneratedField(
                        db_persist=True,
                        expression=django.db.models.functions.datetime.ExtractMonth("issued"),
                        output_field=models.IntegerField(),
                    ),
                ),
            ],
            options={
                "indexes": [models.Index(django.db.models.functions.text.MD5("code"), name="by_digest")],
                "constraints": [
                    models.UniqueConstraint(django.db.models.functions.datetime.TruncDate("sent_at"), models.F("code"), name="once_a_day"),
                    models.CheckConstraint(condition=models.Q(("code__regex", "^\\w+-\\d+$")), name="well_formed"),
                ],
            },
        ),
    ]
