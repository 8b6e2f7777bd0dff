from fedmatch.cli.main import main

main()
