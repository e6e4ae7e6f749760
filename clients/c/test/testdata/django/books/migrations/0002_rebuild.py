from django.db import migrations, models


def open_books(apps, editor):
    for name in "Cash", "Sales":
        account = apps.get_model("books", "Account").objects.create(name=name, balance=0)
        apps.get_model("books", "Entry").objects.create(transfer=0, account=account, cents=0)


class Migration(migrations.Migration):
    dependencies = (("books", "0001_tables"),)
    operations = (
        migrations.RunPython(open_books),
        migrations.AlterField("account", "name", models.CharField(max_length=80)),
    )
